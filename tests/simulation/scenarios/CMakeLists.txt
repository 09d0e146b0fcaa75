hlfs_add_library(scenario hlfs_simulated_cluster GTest::gmock)
hlfs_add_test(scenario hlfs_campaign hlfs_fuse hlfs_scenario)
