hlfs_add_library(common spdlog::spdlog Boost::headers Threads::Threads isal)
