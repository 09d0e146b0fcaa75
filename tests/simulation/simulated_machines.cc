#include "simulation/simulated_machines.h"

#include <spdlog/spdlog.h>

namespace hlfs {

SimulatedServer::SimulatedServer(SimulatedProcess& process, ServerOptions options, DriveOptions drive_options,
                                 const std::vector<DriveOptions>& blob_drive_options)
    : process_(process),
      options_(std::move(options)),
      drives_(process.get_simulator().generate_random(), drive_options, blob_drive_options),
      restart_timer_(process.get_simulator()) {
  options_.listen_address = process.get_address();
  options_.on_failure = [this](Error error) { handle_failure(std::move(error)); };
  start();
}

void SimulatedServer::start() {
  if (is_stopping_) crash();
  if (is_running()) return;
  spdlog::info("simulation: {} starts", process_.get_name());
  restart_timer_.cancel();
  if (process_.is_crashed()) process_.restart();
  server_ =
      std::make_unique<Server>(process_, process_.get_network(), drives_.open_disks(process_), witness_, options_);
}

void SimulatedServer::request_stop() {
  if (!is_running() || process_.is_paused() || server_->find_replica_host() == nullptr) return;
  spdlog::info("simulation: {} stops", process_.get_name());
  is_stopping_ = true;
  stop_task_.spawn(prepare_stop_and_exit());
}

Task<> SimulatedServer::prepare_stop_and_exit() {
  co_await server_->find_replica_host()->prepare_stop();
  restart_timer_.start(0s, [this] { crash(); });
}

void SimulatedServer::crash(CrashMode mode) {
  spdlog::info("simulation: {} {}", process_.get_name(), mode == CrashMode::kPowerLoss ? "loses power" : "crashes");
  restart_timer_.cancel();
  if (is_running()) process_.crash(mode);
  is_stopping_ = false;
  stop_task_.cancel_all();
  server_.reset();
  drives_.close_disks();
  if (mode == CrashMode::kPowerLoss) drives_.lose_power();
}

void SimulatedServer::handle_failure(Error error) {
  spdlog::info("simulation: {} fails: {}", process_.get_name(), describe_error(error));
  failures_.push_back(std::move(error));
  restart_timer_.start(0s, [this] {
    crash();
    if (wiping_error_substring_ && failures_.back().message.find(*wiping_error_substring_) != std::string::npos) {
      spdlog::info("simulation: the drive of {} is wiped", process_.get_name());
      get_drive().wipe();
    }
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
