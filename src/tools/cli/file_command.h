// What the commands on files share.
#pragma once

#include <functional>
#include <string>
#include <string_view>
#include <thread>

#include "cli/command.h"
#include "library/blocking_client.h"
#include "transfer/tree_copy.h"

namespace hlfs {

// Sets an action that runs with a connected client.
void set_client_action(Command command, std::function<Status(const BlockingClient&)> action);
// The same, and adds the option --snapshot.
void set_reading_action(Command command, std::function<Status(const BlockingClient&)> action);

// Prefixes the message of `error` with `path`.
Error add_path_to_error(std::string_view path, const Error& error);
// Prefixes the message of `error` with both paths.
Error add_paths_to_error(const CopyPaths& paths, const Error& error);

template <class T>
Result<T> add_path(std::string_view path, Result<T> result) {
  return std::move(result).map_error([&](const Error& error) { return add_path_to_error(path, error); });
}

// Applies separate_cluster_prefix to all `arguments` but the last.
Status separate_source_prefixes(std::vector<std::string>& arguments);

// Splits `arguments` into sources and a target, by the rule of cp: if the target is a directory, each source keeps its
// name in it, and otherwise there must be one source.
Result<std::vector<CopyPaths>> pair_with_target(std::vector<std::string> arguments, FileTree& target_tree);

// Fails with a usage error unless `job_count` is valid for --jobs.
Status check_job_count(uint32_t job_count);

// While the result lives, SIGINT, SIGTERM and SIGHUP cancel the copy, so that it removes its incomplete files. The
// signal ends the process when the result is destroyed, or after 2 s in which the name count does not change.
ScopeGuard cancel_on_termination_signal(TransferProgress& progress);

// Redraws one line of progress on stderr while it lives, if that is a terminal.
class ProgressLine {
 public:
  explicit ProgressLine(const TransferProgress& progress);

 private:
  std::jthread thread_;
};

}  // namespace hlfs
