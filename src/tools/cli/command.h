// Declares the verbs and options of the `hlfs` program. Only command.cc includes CLI11, which is slow to compile.
//
//   void register_example_commands(Command root) {
//     Command command = root.add_subcommand("stat", "Print a file's attributes", "hlfs stat /runs/1/out.bam");
//     auto& path = command.create_state<std::string>();
//     command.add_required("PATH", path, "A path inside the file system");
//     command.set_action([command, &path] { return print_attributes(command.get_config_path(), path); });
//   }
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"
#include "common/time.h"

namespace CLI {
class App;
}

namespace hlfs {

// A copyable handle that is valid during run_program().
class Command {
 public:
  // Calls `register_commands` with the root, runs the selected action and returns the exit status: 0, 1 if the action
  // has failed (its error goes to stderr), or 2 for a usage error.
  static int run_program(int argument_count, char** arguments, const std::function<void(Command)>& register_commands);

  // `example` is one or more command lines for --help. A command without an action requires a subcommand.
  Command add_subcommand(const std::string& name, const std::string& description, const std::string& example) const;

  // `names` is "-n,--name" for an option, or "NAME" for a positional argument. The initial `value` is the default.
  // T is std::string, int, uint32_t, int64_t, uint64_t or double, an optional of those, or a vector of std::string or
  // uint32_t.
  template <class T>
  void add_option(const std::string& names, T& value, const std::string& description) const;
  template <class T>
  void add_required(const std::string& names, T& value, const std::string& description) const;
  void add_flag(const std::string& names, bool& value, const std::string& description) const;
  // The environment variable `variable_name` sets the flag too.
  void add_flag(const std::string& names, const std::string& variable_name, bool& value,
                const std::string& description) const;
  // Adds --json.
  void add_json_flag(bool& prints_json) const;

  void set_action(std::function<Status()> action) const;

  // Returns an object that lives as long as the program, to hold the values of options.
  template <class T>
  T& create_state() const {
    auto state = std::make_shared<T>();
    retain_state(state);
    return *state;
  }

  // The value of --config, or an empty string. Pass it to read_config() or read_client_config() in an action.
  const std::string& get_config_path() const;

 private:
  struct Program;

  Command(Program& program, CLI::App& app) : program_(&program), app_(&app) {}
  void retain_state(std::shared_ptr<void> state) const;

  Program* program_;
  CLI::App* app_;
};

// For arguments that are invalid in every state of the cluster. The protocol does not use this value.
inline constexpr ErrorCode kUsageError{0};

template <class... Arguments>
Failure make_usage_error(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  return make_error(kUsageError, format, std::forward<Arguments>(arguments)...);
}
inline Error mark_usage_error(const Error& error) { return {kUsageError, describe_error(error)}; }

// Converts the value of `option`. Fails unless it is between 0 and ten years.
Result<Duration> convert_seconds(double seconds, const std::string& option);

}  // namespace hlfs
