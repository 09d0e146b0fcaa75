add_executable(simulated_growth main.cc)
target_link_libraries(simulated_growth PRIVATE hlfs_bench hlfs_simulated_cluster)

add_test(NAME simulated_growth COMMAND simulated_growth --servers 45 --added-servers 15 --clients 8 --workers 200 --rate
                                       4000 --preload 3200)
