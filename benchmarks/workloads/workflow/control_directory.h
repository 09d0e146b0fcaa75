#pragma once

#include <filesystem>
#include <nlohmann/json.hpp>
#include <string>
#include <vector>

namespace hlfs::workflow {

// Synchronizes the processes of one run through marker files on the file system under test. Functions throw
// std::exception on I/O errors.
class ControlDirectory {
 public:
  ControlDirectory(std::filesystem::path path, unsigned process_index, unsigned process_count);

  void create_marker(const std::string& name, const nlohmann::json& value = {}) const;
  // Returns false on an I/O error.
  bool has_marker(const std::string& name) const;
  void wait_for_marker(const std::string& name) const;
  // Returns when all processes have called it, after process 0 has created the marker `name`. Process 0 receives each
  // process's `value`, and the others receive nothing.
  std::vector<nlohmann::json> pass_barrier(const std::string& name, const nlohmann::json& value = {}) const;

 private:
  std::filesystem::path path_;
  unsigned process_index_;
  unsigned process_count_;
};

}  // namespace hlfs::workflow
