hlfs_add_library(network hlfs_event_loop ssl crypto)
