pkg_check_modules(FUSE REQUIRED IMPORTED_TARGET fuse3>=3.14)
hlfs_add_library(fuse hlfs_library PkgConfig::FUSE)
file(GLOB sources CONFIGURE_DEPENDS */*.cc)
target_sources(hlfs_fuse PRIVATE ${sources})
