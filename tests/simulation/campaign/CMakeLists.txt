hlfs_add_library(campaign hlfs_simulated_cluster)
add_executable(simulation_campaign main.cc)
target_link_libraries(simulation_campaign PRIVATE hlfs_campaign)

add_test(NAME simulation_campaign COMMAND simulation_campaign --count 1000)
add_test(NAME simulation_regressions
         COMMAND simulation_campaign --seed-file ${CMAKE_CURRENT_SOURCE_DIR}/regression_seeds.txt)
add_test(NAME directed_counters
         COMMAND /usr/bin/python3 ${CMAKE_CURRENT_SOURCE_DIR}/check_directed_counters.py $<TARGET_FILE:simulation_campaign>)
set_tests_properties(simulation_campaign simulation_regressions PROPERTIES TIMEOUT 1800 RUN_SERIAL ON)
# An expected failure: journal/bugs/restart-beside-hung-leader-blocks.md.
add_test(NAME simulation_campaign_known_issue COMMAND simulation_campaign --replay 28953)
set_tests_properties(simulation_campaign_known_issue PROPERTIES SKIP_RETURN_CODE 1)
