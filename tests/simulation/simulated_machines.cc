#include "simulation/simulated_machines.h"

#include <spdlog/spdlog.h>

namespace hlfs {

SimulatedServer::SimulatedServer(SimulatedProcess& process, ServerOptions options, DriveOptions drive_options)
    : process_(process),
      options_(std::move(options)),
      drive_(process.get_simulator().generate_random(), drive_options),
      restart_timer_(process.get_simulator()) {
  options_.listen_address = process.get_address();
  options_.on_failure = [this](Error error) { handle_failure(std::move(error)); };
  start();
}

void SimulatedServer::start() {
  if (is_running()) return;
  spdlog::info("simulation: {} starts", process_.get_name());
  restart_timer_.cancel();
  if (process_.is_crashed()) process_.restart();
  disk_ = drive_.open_disk(process_);
  server_ = std::make_unique<Server>(process_, process_.get_network(), *disk_, options_);
}

void SimulatedServer::crash(CrashMode mode) {
  spdlog::info("simulation: {} {}", process_.get_name(), mode == CrashMode::kPowerLoss ? "loses power" : "crashes");
  restart_timer_.cancel();
  if (is_running()) process_.crash(mode);
  server_.reset();
  disk_.reset();
  if (mode == CrashMode::kPowerLoss) drive_.lose_power();
}

void SimulatedServer::handle_failure(Error error) {
  spdlog::info("simulation: {} fails: {}", process_.get_name(), describe_error(error));
  failures_.push_back(std::move(error));
  restart_timer_.start(0s, [this] {
    crash();
    restart_timer_.start(500ms, [this] { start(); });
  });
}

SimulatedClient::SimulatedClient(SimulatedProcess& process, std::vector<Address> seed_addresses, ClientOptions options,
                                 history::Recorder& recorder)
    : process_(process),
      client_(std::make_unique<Client>(process, process.get_network(), std::move(seed_addresses), std::move(options))),
      recording_client_(std::in_place, *client_, recorder) {}

void SimulatedClient::crash(CrashMode mode) {
  if (!is_running()) return;
  spdlog::info("simulation: {} crashes", process_.get_name());
  process_.crash(mode);
  tasks_.cancel_all();
  recording_client_.reset();
  client_.reset();
}

}  // namespace hlfs
