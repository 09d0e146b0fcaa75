#include "simulation/simulation_log.h"

#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>

namespace hlfs {
namespace {

Simulator* attached_simulator = nullptr;

class SimulationSink : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
  void sink_it_(const spdlog::details::log_msg& message) override {
    const Timestamp time = attached_simulator == nullptr ? 0 : attached_simulator->get_wall_time();
    fmt::print("{:.6f} {}\n", to_seconds(Duration(time) % 10'000s), message.payload);
    flush_();
  }
  void flush_() override { std::fflush(stdout); }
};

}  // namespace

void enable_simulation_log(spdlog::level::level_enum level) {
  spdlog::set_default_logger(std::make_shared<spdlog::logger>("simulation", std::make_shared<SimulationSink>()));
  spdlog::set_level(level);
}

ScopeGuard attach_simulation_log(Simulator& simulator) {
  attached_simulator = &simulator;
  return ScopeGuard([] { attached_simulator = nullptr; });
}

}  // namespace hlfs
