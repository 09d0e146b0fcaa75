#include "control_directory.h"

#include <fmt/format.h>

#include <cerrno>
#include <fstream>
#include <system_error>
#include <thread>
#include <utility>

#include "common/time.h"

namespace hlfs::workflow {

ControlDirectory::ControlDirectory(std::filesystem::path path, unsigned process_index, unsigned process_count)
    : path_(std::move(path)), process_index_(process_index), process_count_(process_count) {}

void ControlDirectory::create_marker(const std::string& name, const nlohmann::json& value) const {
  const std::filesystem::path temporary_path = path_ / (name + ".tmp");
  std::ofstream file(temporary_path);
  file << value;
  file.close();
  if (!file) throw std::system_error(errno, std::generic_category(), "cannot write " + temporary_path.string());
  std::filesystem::rename(temporary_path, path_ / name);
}

bool ControlDirectory::has_marker(const std::string& name) const {
  std::error_code error;
  return std::filesystem::exists(path_ / name, error);
}

void ControlDirectory::wait_for_marker(const std::string& name) const {
  while (!has_marker(name)) std::this_thread::sleep_for(250ms);
}

std::vector<nlohmann::json> ControlDirectory::pass_barrier(const std::string& name, const nlohmann::json& value) const {
  if (process_index_ != 0) {
    create_marker(fmt::format("{}-{}", name, process_index_), value);
    wait_for_marker(name);
    return {};
  }
  std::vector<nlohmann::json> values(1, value);
  for (unsigned index = 1; index < process_count_; ++index) {
    const std::string marker = fmt::format("{}-{}", name, index);
    wait_for_marker(marker);
    values.push_back(nlohmann::json::parse(std::ifstream(path_ / marker)));
  }
  create_marker(name);
  return values;
}

}  // namespace hlfs::workflow
