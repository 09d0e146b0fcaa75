// hlfs ls, info and layout.
#include <fmt/chrono.h>

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>

#include "cli/commands.h"
#include "cli/file_command.h"
#include "cli/name_escaping.h"
#include "cli/output.h"
#include "cli/path_operands.h"
#include "client/file_time.h"
#include "cluster_map/map_queries.h"
#include "layout/layout_table.h"
#include "routing/router.h"

namespace hlfs {
namespace {

using Json = nlohmann::ordered_json;

struct InspectionArguments {
  std::optional<std::string> operand;
  std::string path;  // What `operand` means.
  bool prints_json = false;
  bool is_long = false;
  bool is_unsorted = false;
};

// Turns FILE_TYPE_BLOCK_DEVICE into block_device.
std::string format_enumerator(std::string name, std::string_view prefix) {
  name.erase(0, prefix.size());
  std::ranges::transform(name, name.begin(), [](unsigned char character) { return std::tolower(character); });
  return name;
}

Json describe_attributes(const Attributes& attributes) {
  Json json = {{"file_id", attributes.file_id()},
               {"type", format_enumerator(proto::FileType_Name(attributes.type()), "FILE_TYPE_")},
               {"mode", fmt::format("{:04o}", attributes.mode())},
               {"user_id", attributes.user_id()},
               {"group_id", attributes.group_id()},
               {"link_count", attributes.link_count()},
               {"size_bytes", attributes.size()},
               {"allocated_bytes", attributes.allocated_bytes()},
               {"modify_time_ns", attributes.modify_time()}};
  if (is_symlink(attributes)) json["symlink_target"] = escape_name(attributes.symlink_target());
  return json;
}

std::string format_mode(const Attributes& attributes) {
  constexpr std::string_view kTypeLetters = "-dlpscb";
  const uint32_t mode = attributes.mode();
  std::string text(1, kTypeLetters[attributes.type() % kTypeLetters.size()]);
  for (int index = 0; index < 9; ++index) text += (mode & (0400 >> index)) != 0 ? "rwx"[index % 3] : '-';
  for (int index = 0; index < 3; ++index) {
    char& execute_letter = text[3 * index + 3];
    if ((mode & (04000 >> index)) != 0) execute_letter = (execute_letter == 'x' ? "sst" : "SST")[index];
  }
  return text;
}

void print_long_line(const NamedAttributes& file) {
  const Attributes& attributes = file.attributes;
  const std::time_t seconds = to_timespec(attributes.modify_time()).tv_sec;
  print_text("{} {:3} {:5} {:5} {:12} {:%F %T} {}{}{}\n", format_mode(attributes), attributes.link_count(),
             attributes.user_id(), attributes.group_id(), attributes.size(), fmt::localtime(seconds),
             escape_name(file.name), is_symlink(attributes) ? " -> " : "", escape_name(attributes.symlink_target()));
}

void print_files(std::vector<NamedAttributes> files, const InspectionArguments& arguments) {
  std::ranges::sort(files, {}, &NamedAttributes::name);
  if (arguments.prints_json) print_text("[");
  for (const NamedAttributes& file : files) {
    if (arguments.prints_json) {
      Json json = {{"name", escape_name(file.name)}};
      json.update(describe_attributes(file.attributes));
      print_text("{}\n{}", &file == files.data() ? "" : ",", json.dump());
    } else if (arguments.is_long) {
      print_long_line(file);
    } else {
      print_text("{}\n", escape_name(file.name));
    }
  }
  if (arguments.prints_json) print_text("\n]\n");
}

Task<Status> print_names(Client& client, FileId directory_id, bool is_unsorted) {
  if (!is_unsorted) {
    HLFS_CO_TRY_ASSIGN(std::vector<DirectoryEntry> entries, co_await client.list_directory(directory_id));
    std::ranges::sort(entries, {}, &DirectoryEntry::name);
    for (const DirectoryEntry& entry : entries) print_text("{}\n", escape_name(entry.name));
    co_return Status();
  }
  HLFS_CO_TRY_ASSIGN(const std::unique_ptr<DirectoryListing> listing, co_await client.open_listing(directory_id));
  while (true) {
    HLFS_CO_TRY_ASSIGN(const std::vector<DirectoryEntry> page, co_await listing->read_page());
    if (page.empty()) co_return Status();
    for (const DirectoryEntry& entry : page) print_text("{}\n", escape_name(entry.name));
  }
}

Task<Status> list_path(PathClient& paths, const InspectionArguments& arguments) {
  const bool has_attributes = arguments.is_long || arguments.prints_json;
  Result<Attributes> attributes = co_await paths.get_attributes(arguments.path);
  if (attributes && is_directory(*attributes)) {
    if (!has_attributes)
      co_return co_await print_names(paths.get_client(), get_file_id(*attributes), arguments.is_unsorted);
    HLFS_CO_TRY_ASSIGN(std::vector<NamedAttributes> files, co_await paths.list_with_attributes(arguments.path));
    print_files(std::move(files), arguments);
    co_return Status();
  }
  if (attributes || is_permanent(attributes.error().code)) {
    attributes = co_await paths.get_attributes(arguments.path, FinalSymlink::kNoFollow);
  }
  HLFS_CO_TRY(attributes);
  print_files({{arguments.operand.value_or(arguments.path), *attributes}}, arguments);
  co_return Status();
}

// `shard` must have answered the client, or be in one of its layout tables.
uint32_t get_server_id(Client& client, uint32_t shard) {
  return get_shard_server(client.get_router().get_maps().get_map()->shards().at(static_cast<int>(shard)));
}

Task<Status> print_info(PathClient& paths, const InspectionArguments& arguments) {
  HLFS_CO_TRY_ASSIGN(const EntryName name, co_await paths.resolve_name(arguments.path));
  HLFS_CO_TRY_ASSIGN(const FileLocation location, co_await paths.get_client().locate_file(name));
  HLFS_CO_TRY_ASSIGN(const Attributes parent, co_await paths.get_client().get_attributes(name.directory_id));
  Json json = {{"path", escape_name(arguments.path)}};
  json.update(describe_attributes(location.attributes));
  json["hashed_server"] = get_server_id(paths.get_client(), location.holder);
  json["hashed_shard"] = location.holder.value;
  json["data_server"] = get_server_id(paths.get_client(), location.home);
  json["data_shard"] = location.home.value;
  json["hop_count"] = location.holder == location.home ? 0 : 1;
  json["layout_epoch"] = parent.layout_epoch();
  json["migration_state"] = format_enumerator(proto::MigrationState_Name(location.migration_state), "MIGRATION_STATE_");
  if (arguments.prints_json) {
    print_text("{}\n", json.dump(2));
    co_return Status();
  }
  for (const auto& [key, value] : json.items()) {
    print_text("{:17} {}\n", key + ":", value.is_string() ? value.get<std::string>() : value.dump());
  }
  co_return Status();
}

struct LayoutRange {
  BucketRun run;
  uint32_t shard;
  bool is_granted;
};

// Covers every bucket once: with its grant, or else with the shard that the table would grant it to.
std::vector<LayoutRange> list_ranges(const DirectoryLayout& layout) {
  std::vector<LayoutRange> ranges;
  BucketSet granted_buckets;
  for (const proto::Grant& grant : layout.grants) {
    const BucketSet buckets(grant.buckets());
    for (const BucketRun& run : buckets.get_runs()) ranges.push_back({run, grant.shard(), true});
    granted_buckets = granted_buckets | buckets;
  }
  const proto::LayoutTable& table = layout.table;
  for (int index = 0; index < table.run_starts_size(); ++index) {
    const Bucket end = index + 1 < table.run_starts_size() ? table.run_starts(index + 1) : kBucketCount;
    for (const BucketRun& run : (BucketSet(table.run_starts(index), end) - granted_buckets).get_runs()) {
      ranges.push_back({run, table.run_owners(index), false});
    }
  }
  std::ranges::sort(ranges, {}, [](const LayoutRange& range) { return range.run.begin; });
  return ranges;
}

Task<Status> print_layout(PathClient& paths, const InspectionArguments& arguments) {
  HLFS_CO_TRY_ASSIGN(const FileId directory_id, co_await paths.resolve_directory(arguments.path));
  HLFS_CO_TRY_ASSIGN(const DirectoryLayout layout, co_await paths.get_client().get_layout(directory_id));
  if (!arguments.prints_json) {
    print_text("epoch {}\nFIRST   LAST  SERVER  GRANTED  SHARD\n", layout.epoch);
    for (const LayoutRange& range : list_ranges(layout)) {
      print_text("{:5}  {:5}  {:6}  {:7}  {:5}\n", range.run.begin, range.run.end - 1,
                 get_server_id(paths.get_client(), range.shard), range.is_granted ? "yes" : "no", range.shard);
    }
    co_return Status();
  }
  Json json = {
      {"path", escape_name(arguments.path)}, {"directory_id", directory_id.value}, {"epoch", layout.epoch.value}};
  for (const LayoutRange& range : list_ranges(layout)) {
    json["ranges"].push_back({{"first_bucket", range.run.begin},
                              {"last_bucket", range.run.end - 1},
                              {"server", get_server_id(paths.get_client(), range.shard)},
                              {"shard", range.shard},
                              {"is_granted", range.is_granted}});
  }
  print_text("{}\n", json.dump(2));
  co_return Status();
}

InspectionArguments& add_inspection_arguments(Command command, SymlinkRule rule,
                                              Task<Status> (*action)(PathClient&, const InspectionArguments&)) {
  auto& arguments = command.create_state<InspectionArguments>();
  command.add_option("PATH", arguments.operand,
                     "A path inside the file system or on a mount [default: the working directory on a mount, or /]");
  command.add_json_flag(arguments.prints_json);
  const auto set_action =
      action == print_layout ? set_client_action : set_reading_action;  // A snapshot keeps no table.
  set_action(command, [&arguments, rule, action](const BlockingClient& client) -> Status {
    const PathOperands operands(client);
    const std::string operand = arguments.operand ? *arguments.operand : PathOperands::get_default_operand();
    HLFS_TRY_ASSIGN(arguments.path, add_path(operand, operands.resolve_path(operand, rule)));
    // `info` needs the directory's name.
    if (arguments.path != operand && arguments.path.ends_with("/.")) arguments.path.pop_back();
    ClientThread& thread = client.get_thread();
    return add_path(operand, thread.run([&] { return action(thread.get_paths(), arguments); }));
  });
  return arguments;
}

}  // namespace

void register_inspection_commands(Command root) {
  const Command ls = root.add_subcommand("ls", "List a snapshot of a directory", "hlfs ls -l /runs/1");
  InspectionArguments& ls_arguments = add_inspection_arguments(ls, SymlinkRule::kToDirectory, list_path);
  ls.add_flag("-l,--long", ls_arguments.is_long, "Print mode, link count, owner, size and modification time");
  ls.add_flag("-U,--unsorted", ls_arguments.is_unsorted, "Stream the names in hash order, in bounded memory");
  add_inspection_arguments(
      root.add_subcommand("info", "Print a file's identity and location", "hlfs info /runs/1/out.bam --json"),
      SymlinkRule::kWithTrailingSlash, print_info);
  add_inspection_arguments(
      root.add_subcommand("layout", "Print a directory's hash ranges", "hlfs layout /runs/1 --json"),
      SymlinkRule::kAlways, print_layout);
}

}  // namespace hlfs
