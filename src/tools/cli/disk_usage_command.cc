// hlfs du.
#include <nlohmann/json.hpp>
#include <unordered_set>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/name_escaping.h"
#include "cli/output.h"
#include "cli/path_operands.h"
#include "transfer/tree_walk.h"

namespace hlfs {
namespace {

constexpr size_t kThreadCount = 32;

struct DiskUsageArguments {
  std::vector<std::string> operands;
  bool prints_json = false;
};

struct DiskUsage {
  uint64_t directory_count = 0;
  uint64_t file_count = 0;
  uint64_t size_bytes = 0;
  uint64_t allocated_bytes = 0;
};

// Counts a file with several names once.
class UsageCounter {
 public:
  explicit UsageCounter(FileTree& tree) : tree_(tree) {}

  Result<DiskUsage> count_path(const std::string& path) {
    HLFS_TRY_ASSIGN(const TreeEntry entry, tree_.get_entry(path, FinalSymlink::kNoFollow));
    if (is_directory(entry.attributes)) {
      const TreeVisitor visitor{std::bind_front(&UsageCounter::add_directory, this),
                                [this](const std::string& /*path*/, const Error& error) { record_error(error); }};
      walk_directories(tree_, path, visitor, pool_, has_failed_);
    } else {
      add_file(entry.attributes);
    }
    HLFS_TRY(status_);
    return usage_;
  }

 private:
  void add_directory(const TreeDirectory& directory, const TreeEntry& /*entry*/,
                     const std::vector<DirectoryEntry>& children) {
    std::vector<std::vector<std::string>> batches((children.size() + kLookupBatchSize - 1) / kLookupBatchSize);
    // Neighbors in hash order are on one shard.
    for (size_t index = 0; index < children.size(); ++index) {
      const DirectoryEntry& child = children[index];
      if (child.type != proto::FILE_TYPE_DIRECTORY) batches[index % batches.size()].push_back(child.name);
    }
    for (std::vector<std::string>& batch : batches) {
      pool_.add_job([this, directory, names = std::move(batch)] { add_files(directory, names); });
    }
    const std::lock_guard lock(mutex_);
    ++usage_.directory_count;
  }

  void add_files(const TreeDirectory& directory, const std::vector<std::string>& names) {
    if (has_failed_) return;
    for (const Result<TreeEntry>& entry : tree_.get_child_entries(directory, names)) {
      if (entry) {
        add_file(entry->attributes);
      } else if (!is_missing(entry)) {
        record_error(entry.error());
      }
    }
  }

  void add_file(const Attributes& file) {
    const std::lock_guard lock(mutex_);
    if (file.link_count() > 1 && !linked_ids_.insert(file.file_id()).second) return;
    ++usage_.file_count;
    if (!is_regular_file(file)) return;
    usage_.size_bytes += file.size();
    usage_.allocated_bytes += file.allocated_bytes();
  }

  void record_error(const Error& error) {
    const std::lock_guard lock(mutex_);
    if (!has_failed_.exchange(true)) status_ = Failure(error);
  }

  FileTree& tree_;
  std::atomic<bool> has_failed_ = false;
  std::mutex mutex_;  // Guards the next three members.
  Status status_;
  DiskUsage usage_;
  std::unordered_set<uint64_t> linked_ids_;
  JobPool pool_{kThreadCount};
};

Status print_disk_usage(const BlockingClient& client, const DiskUsageArguments& arguments) {
  const PathOperands resolver(client);
  const std::unique_ptr<FileTree> tree = make_cluster_tree(client);
  auto json = nlohmann::ordered_json::array();
  const auto operands =
      arguments.operands.empty() ? std::vector{PathOperands::get_default_operand()} : arguments.operands;
  for (const std::string& operand : operands) {
    HLFS_TRY_ASSIGN(const std::string path,
                    add_path(operand, resolver.resolve_path(operand, SymlinkRule::kWithTrailingSlash)));
    HLFS_TRY_ASSIGN(const DiskUsage usage, add_path(operand, UsageCounter(*tree).count_path(path)));
    if (!arguments.prints_json) {
      constexpr std::string_view kRow = "{:>16} {:>16} {:>11} {:>11}  {}\n";
      if (json.empty()) print_text(kRow, "ALLOCATED_BYTES", "SIZE_BYTES", "FILES", "DIRECTORIES", "PATH");
      print_text(kRow, usage.allocated_bytes, usage.size_bytes, usage.file_count, usage.directory_count,
                 escape_name(operand));
    }
    json.push_back({{"path", escape_name(operand)},
                    {"allocated_bytes", usage.allocated_bytes},
                    {"size_bytes", usage.size_bytes},
                    {"file_count", usage.file_count},
                    {"directory_count", usage.directory_count}});
  }
  if (arguments.prints_json) print_text("{}\n", json.dump(2));
  return {};
}

}  // namespace

void register_disk_usage_command(Command root) {
  const Command command = root.add_subcommand("du", "Count the bytes and files of trees", "hlfs du /runs /references");
  auto& arguments = command.create_state<DiskUsageArguments>();
  command.add_option("PATHS", arguments.operands,
                     "Paths inside the file system or on a mount [default: the working directory on a mount, or /]");
  command.add_json_flag(arguments.prints_json);
  set_reading_action(command,
                     [&arguments](const BlockingClient& client) { return print_disk_usage(client, arguments); });
}

}  // namespace hlfs
