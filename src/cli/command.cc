#include "cli/command.h"

#include <CLI/CLI.hpp>
#include <cstdint>
#include <cstdio>
#include <optional>
#include <type_traits>

namespace hlfs {
namespace {

constexpr int kUsageExitStatus = 2;

template <class T>
struct ElementOf {
  using Type = T;
};
template <class T>
struct ElementOf<std::optional<T>> : ElementOf<T> {};
template <class T>
struct ElementOf<std::vector<T>> : ElementOf<T> {};

template <class T>
CLI::Option* bind_option(CLI::App& app, const std::string& names, T& value, const std::string& description) {
  CLI::Option* option = app.add_option(names, value, description);
  if constexpr (std::is_unsigned_v<typename ElementOf<T>::Type>) {
    option->check([](const std::string& text) { return text.starts_with('-') ? text + " is negative" : ""; });
  }
  if constexpr (std::is_same_v<typename ElementOf<T>::Type, T>) {
    if (value != T{}) option->capture_default_str();
  }
  return option;
}

std::string format_example(const std::string& example) {
  return "Example:\n  " + CLI::detail::find_and_replace(example, "\n", "\n  ");
}

}  // namespace

struct Command::Program {
  std::string config_path;
  std::vector<std::shared_ptr<void>> states;
  std::function<Status()> selected_action;

  void add_config_option(CLI::App& app) {
    app.add_option("--config", config_path, "The configuration file [default: $HLFS_CONFIG]")->type_name("FILE");
  }
};

int Command::run_program(int argument_count, char** arguments, const std::function<void(Command)>& register_commands) {
  Program program;
  CLI::App app("hlfs, the hash-layout distributed file system", "hlfs");
  app.set_version_flag("--version", "hlfs " HLFS_VERSION);
  app.footer(format_example("hlfs cluster start demo --servers 3\nhlfs --config demo/admin.conf status"));
  app.require_subcommand(0, 1);
  program.add_config_option(app);
  register_commands(Command(program, app));
  try {
    app.parse(argument_count, arguments);
  } catch (const CLI::ParseError& error) {
    return app.exit(error) == 0 ? 0 : kUsageExitStatus;
  }
  if (!program.selected_action) {
    fmt::print(stderr, "{}", app.help());
    return kUsageExitStatus;
  }
  Status status = program.selected_action();
  if (status && fflush(stdout) != 0) status = make_system_error(errno, "cannot write to standard output");
  if (!status) fmt::print(stderr, "hlfs: {}\n", describe_error(status.error()));
  return status ? 0 : 1;
}

Command Command::add_subcommand(const std::string& name, const std::string& description,
                                const std::string& example) const {
  CLI::App* subcommand = app_->add_subcommand(name, description);
  subcommand->footer(format_example(example));
  program_->add_config_option(*subcommand);
  return {*program_, *subcommand};
}

Command Command::get_subcommand(const std::string& name) const { return {*program_, *app_->get_subcommand(name)}; }

template <class T>
void Command::add_option(const std::string& names, T& value, const std::string& description) const {
  bind_option(*app_, names, value, description);
}

template <class T>
void Command::add_required(const std::string& names, T& value, const std::string& description) const {
  bind_option(*app_, names, value, description)->required();
}

void Command::add_flag(const std::string& names, bool& value, const std::string& description) const {
  app_->add_flag(names, value, description);
}

void Command::set_action(std::function<Status()> action) const {
  // A subcommand's callback runs before its parent's.
  app_->callback([program = program_, action = std::move(action)] {
    if (!program->selected_action) program->selected_action = action;
  });
}

const std::string& Command::get_config_path() const { return program_->config_path; }

void Command::retain_state(std::shared_ptr<void> state) const { program_->states.push_back(std::move(state)); }

// NOLINTBEGIN(bugprone-macro-parentheses): the parameter is a type.
#define HLFS_INSTANTIATE_OPTION(T)                                                     \
  template void Command::add_option(const std::string&, T&, const std::string&) const; \
  template void Command::add_required(const std::string&, T&, const std::string&) const;
#define HLFS_INSTANTIATE_SCALAR_OPTION(T) HLFS_INSTANTIATE_OPTION(T) HLFS_INSTANTIATE_OPTION(std::optional<T>)
// NOLINTEND(bugprone-macro-parentheses)
HLFS_INSTANTIATE_SCALAR_OPTION(std::string)
HLFS_INSTANTIATE_SCALAR_OPTION(int)
HLFS_INSTANTIATE_SCALAR_OPTION(uint32_t)
HLFS_INSTANTIATE_SCALAR_OPTION(int64_t)
HLFS_INSTANTIATE_SCALAR_OPTION(uint64_t)
HLFS_INSTANTIATE_SCALAR_OPTION(double)
HLFS_INSTANTIATE_OPTION(std::vector<std::string>)
HLFS_INSTANTIATE_OPTION(std::vector<uint32_t>)

}  // namespace hlfs
