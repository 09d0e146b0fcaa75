#include "common/log.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace hlfs {

spdlog::logger& get_logger() {
  static spdlog::logger standard_error_logger("hlfs", std::make_shared<spdlog::sinks::stderr_sink_mt>());
  spdlog::logger* const logger = spdlog::default_logger_raw();
  return logger == nullptr || logger->name().empty() ? standard_error_logger : *logger;
}

}  // namespace hlfs
