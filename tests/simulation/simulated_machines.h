// The machines of a SimulatedCluster: the production Server and Client on simulated devices.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/client.h"
#include "daemon/server.h"
#include "history/workload/recording_client.h"
#include "simulator/simulated_drive_set.h"
#include "simulator/simulator.h"

namespace hlfs {

// Outlives crashes, and the wiping or restoring of the drive.
class SimulatedWitness final : public Witness, public MapIdentity {
 public:
  Result<MapIdentity> read_version(ServerId /*server*/) override {
    return MapIdentity{version, history_id, creation_version};
  }
  Status write_version(ServerId /*server*/, const MapIdentity& map) override {
    if (map.version > maximum_writable_version) return make_error(ErrorCode::kIoError, "injected witness error");
    MapIdentity::operator=(map);
    return {};
  }
  Result<std::optional<LogProgress>> read_upgrade(ServerId /*server*/) override { return upgrade; }
  Status write_upgrade(ServerId /*server*/, const LogProgress& progress) override {
    upgrade = progress;
    return {};
  }
  Result<MapIdentity> read_last_map(const Address& /*listen_address*/) override { return last_update.last_map; }
  Result<std::optional<LogProgress>> read_progress(uint64_t creation_id, ServerId server) override {
    if (creation_id == 0 || creation_id != last_update.creation_id || server != last_update.server) return std::nullopt;
    return last_update.progress;
  }
  Result<ReplacedLog> read_replaced_log(uint64_t creation_id, ServerId server) override {
    return read_progress(creation_id, server).value() ? last_update.replaced_log : ReplacedLog{};
  }
  Result<std::set<uint64_t>> read_abandoned_histories(uint64_t creation_id, ServerId /*server*/) override {
    return abandoned_history_ids[creation_id];
  }
  void start_update(const WitnessUpdate& update) override {
    last_update = update;
    abandoned_history_ids[update.creation_id].merge(std::set(update.abandoned_history_ids));
  }
  std::optional<bool> is_writable() const override { return true; }
  // Lets the next start accept an old drive, as if the whole machine had returned to an image.
  void erase_progress() { last_update.progress.log_sequence = last_update.last_map.version = 0; }

  WitnessUpdate last_update;
  std::optional<LogProgress> upgrade;
  std::map<uint64_t, std::set<uint64_t>> abandoned_history_ids;  // By creation id.
  uint64_t maximum_writable_version = UINT64_MAX;
};

// None of the methods may be called from this server's own coroutines, such as a step hook.
class SimulatedServer {
 public:
  // Starts the server. If it fails, it exits and starts again after a delay, as under a service manager.
  SimulatedServer(SimulatedProcess& process, ServerOptions options, DriveOptions drive_options,
                  const std::vector<DriveOptions>& blob_drive_options = {});

  // Does nothing if the server is running, unless it is stopping: that process is killed first.
  void start();
  // Exits as on SIGTERM, in the background. Does nothing if the server is paused or has no replicas yet.
  void request_stop();
  // With kPowerLoss the drive drops or tears unsynced writes, also if the server is not running.
  void crash(CrashMode mode = CrashMode::kProcessExit);
  // From now on, the drive is wiped after an exit whose error message contains `substring`.
  void wipe_drive_after_failure(std::string substring) { wiping_error_substring_ = std::move(substring); }

  bool is_running() const { return server_ != nullptr; }
  // Null unless it is running.
  Server* find_server() { return server_.get(); }
  SimulatedProcess& get_process() { return process_; }
  // Wipe it or restore an image only while the server is not running.
  SimulatedDrive& get_drive() { return drives_.get_primary(); }
  SimulatedDriveSet& get_drives() { return drives_; }
  SimulatedWitness& get_witness() { return witness_; }
  // The causes of the exits that no call of crash() requested.
  const std::vector<Error>& get_failures() const { return failures_; }

 private:
  void handle_failure(Error error);
  Task<> prepare_stop_and_exit();

  SimulatedProcess& process_;
  ServerOptions options_;
  SimulatedDriveSet drives_;
  SimulatedWitness witness_;
  std::vector<Error> failures_;
  std::optional<std::string> wiping_error_substring_;
  Timer restart_timer_;
  std::unique_ptr<Server> server_;
  bool is_stopping_ = false;
  TaskScope stop_task_;
};

class SimulatedClient {
 public:
  SimulatedClient(SimulatedProcess& process, std::vector<Address> seed_addresses, ClientOptions options,
                  history::Recorder& recorder);

  // Cancels the tasks, and leaves the outcomes of their operations unknown. The client does not start again.
  void crash(CrashMode mode = CrashMode::kProcessExit);
  bool is_running() const { return client_ != nullptr; }

  // A mutation through it is missing from the history, so no recorded operation may observe its effect.
  Client& get_client() { return *client_; }
  history::RecordingClient& get_recording_client() { return *recording_client_; }
  SimulatedProcess& get_process() { return process_; }
  // For the tasks that use the client.
  TaskScope& get_tasks() { return tasks_; }

 private:
  SimulatedProcess& process_;
  std::unique_ptr<Client> client_;
  std::optional<history::RecordingClient> recording_client_;
  TaskScope tasks_;
};

}  // namespace hlfs
