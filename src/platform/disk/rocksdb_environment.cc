#include "disk/rocksdb_environment.h"

#include <rocksdb/file_system.h>

#include <filesystem>

namespace hlfs {
namespace {

class ServerFileSystem final : public rocksdb::FileSystemWrapper {
 public:
  ServerFileSystem() : FileSystemWrapper(rocksdb::FileSystem::Default()) {}

  const char* Name() const override { return "ServerFileSystem"; }

  // RocksDB calls access(), which ignores capabilities, and takes EACCES for a missing file.
  rocksdb::IOStatus FileExists(const std::string& path, const rocksdb::IOOptions& /*options*/,
                               rocksdb::IODebugContext* /*context*/) override {
    std::error_code error;
    if (std::filesystem::exists(path, error)) return rocksdb::IOStatus::OK();
    return error ? rocksdb::IOStatus::IOError(path, error.message()) : rocksdb::IOStatus::NotFound();
  }
};

}  // namespace

rocksdb::Env* get_rocksdb_environment() {
  static const std::unique_ptr<rocksdb::Env> kEnvironment =
      rocksdb::NewCompositeEnv(std::make_shared<ServerFileSystem>());
  return kEnvironment.get();
}

}  // namespace hlfs
