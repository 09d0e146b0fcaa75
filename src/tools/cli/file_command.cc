#include "cli/file_command.h"

#include <unistd.h>

#include <array>
#include <condition_variable>
#include <csignal>
#include <mutex>
#include <set>

#include "cli/name_escaping.h"
#include "cli/output.h"
#include "cli/path_operands.h"

namespace hlfs {
namespace {

constexpr Duration kRedrawInterval = 200ms;
constexpr uint32_t kMaximumJobCount = 1024;
constexpr unsigned kCancellationSeconds = 2;
constexpr std::array kTerminationSignals = {SIGINT, SIGTERM, SIGHUP};

std::atomic<TransferProgress*> canceled_progress;
std::atomic<int> received_signal;
std::atomic<uint64_t> checked_name_count;

void raise_received_signal() {
  if (const int number = received_signal) {
    std::ignore = signal(number, SIG_DFL);
    std::ignore = raise(number);
    _exit(128 + number);  // Process 1 of a PID namespace ignores a signal without a handler.
  }
}

// The removal of an incomplete tree continues while it advances.
void check_cancellation_progress(int /*alarm_signal*/) {
  const TransferProgress* progress = canceled_progress;
  const uint64_t name_count = progress != nullptr ? progress->name_count.load() : checked_name_count.load();
  if (checked_name_count.exchange(name_count) == name_count) return raise_received_signal();
  alarm(kCancellationSeconds);
}

void cancel_copy(int signal_number) {
  if (received_signal.exchange(signal_number) != 0) return;
  if (TransferProgress* progress = canceled_progress) {
    progress->is_canceled = true;
    checked_name_count = progress->name_count.load();
  }
  std::ignore = signal(SIGALRM, check_cancellation_progress);
  alarm(kCancellationSeconds);
}

std::string_view get_last_component(std::string_view path) {
  path = path.substr(0, path.find_last_not_of('/') + 1);
  const std::string_view name = path.substr(path.rfind('/') + 1);
  return name.empty() || name == ".." ? "." : name;
}

void draw_progress(const std::stop_token& stop, const TransferProgress& progress) {
  const auto start_time = std::chrono::steady_clock::now();
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopped;
  bool is_drawn = false;
  while (!stopped.wait_for(lock, stop, kRedrawInterval, [&] { return stop.stop_requested(); }) || is_drawn) {
    const double seconds = to_seconds(std::chrono::steady_clock::now() - start_time);
    const uint64_t name_count = progress.name_count;
    const double megabytes = progress.byte_count / 1e6;
    print_text(stderr, "\r{} names ({:.0f}/s)", name_count, name_count / seconds);
    if (megabytes > 0) print_text(stderr, ", {:.1f} MB ({:.1f} MB/s)", megabytes, megabytes / seconds);
    is_drawn = !stop.stop_requested();
    print_text(stderr, "\x1b[K{}", is_drawn ? "\r" : "\n");
  }
}

}  // namespace

void set_client_action(Command command, std::function<Status(const BlockingClient&)> action) {
  command.set_action([command, action = std::move(action)] {
    return BlockingClient::connect(command.get_config_path()).and_then(action);
  });
}

void set_reading_action(Command command, std::function<Status(const BlockingClient&)> action) {
  auto& options = command.create_state<ClientOptions>();
  command.add_option("--snapshot", options.snapshot_name, "Read the snapshot with this name");
  command.set_action([command, &options, action = std::move(action)] {
    return BlockingClient::connect(command.get_config_path(), options).and_then(action);
  });
}

Error add_path_to_error(std::string_view path, const Error& error) {
  return {error.code, fmt::format("{}: {}", escape_name(path), escape_name(describe_error(error)))};
}

Error add_paths_to_error(const CopyPaths& paths, const Error& error) {
  return add_path_to_error(paths.source + " -> " + paths.target, error);
}

Status separate_source_prefixes(std::vector<std::string>& arguments) {
  for (size_t index = 0; index + 1 < arguments.size(); ++index) {
    HLFS_TRY_ASSIGN(arguments[index], add_path(arguments[index], separate_cluster_prefix(arguments[index])));
  }
  return {};
}

Result<std::vector<CopyPaths>> pair_with_target(std::vector<std::string> arguments, FileTree& target_tree) {
  if (arguments.size() < 2) return make_usage_error("expected a source and a target");
  const std::string target = std::move(arguments.back());
  arguments.pop_back();
  const Result<TreeEntry> entry = target_tree.get_entry(target, FinalSymlink::kFollow);
  if (!entry && !is_permanent(entry.error().code)) return Failure(add_path_to_error(target, entry.error()));
  if (!entry || !is_directory(entry->attributes)) {
    if (arguments.size() == 1) return std::vector<CopyPaths>{{arguments.front(), target}};
    return make_error(ErrorCode::kNotDirectory, "{}: the target of several sources must be a directory",
                      escape_name(target));
  }
  std::vector<CopyPaths> pairs;
  std::set<std::string> targets;
  for (const std::string& source : arguments) {
    CopyPaths pair{source, fmt::format("{}{}{}", target, target.ends_with('/') ? "" : "/", get_last_component(source))};
    if (!pair.target.ends_with("/.") && !targets.insert(pair.target).second) {
      return make_error(ErrorCode::kInvalidArgument, "{}: two sources have this target", escape_name(pair.target));
    }
    pairs.push_back(std::move(pair));
  }
  return pairs;
}

Status check_job_count(uint32_t job_count) {
  if (job_count == 0 || job_count > kMaximumJobCount) {
    return make_usage_error("--jobs is {}, expected 1 to {}", job_count, kMaximumJobCount);
  }
  return {};
}

ScopeGuard cancel_on_termination_signal(TransferProgress& progress) {
  canceled_progress = &progress;
  const auto set_handlers = [](void (*handler)(int)) {
    for (const int number : kTerminationSignals) {
      if (struct sigaction action{}; sigaction(number, nullptr, &action) == 0 && action.sa_handler != SIG_IGN) {
        std::ignore = signal(number, handler);
      }
    }
  };
  set_handlers(cancel_copy);
  return ScopeGuard([set_handlers] {
    set_handlers(SIG_DFL);
    canceled_progress = nullptr;
    raise_received_signal();
  });
}

ProgressLine::ProgressLine(const TransferProgress& progress) {
  try {
    if (isatty(STDERR_FILENO) != 0) thread_ = std::jthread(draw_progress, std::cref(progress));
  } catch (const std::system_error&) {
    return;  // At its limit of threads, the command runs without the line.
  }
}

}  // namespace hlfs
