// One interface to a simulated and a real disk, for the tests that run on both.
#pragma once

#include <cstdlib>
#include <filesystem>
#include <memory>
#include <random>
#include <string>

#include "common/check.h"
#include "disk/posix_disk.h"
#include "event_loop/event_loop.h"
#include "simulator/simulated_drive.h"
#include "simulator/simulator.h"
#include "storage/disk_set.h"
#include "support/assertions.h"

namespace hlfs {

class SimulatedMachine {
 public:
  explicit SimulatedMachine(uint64_t seed = 1) : simulator(seed), drive(seed) {}

  Runtime& get_runtime() { return simulator; }
  Disk& get_disk() { return *disk_; }
  DiskSet& get_disks() { return disks_ ? *disks_ : disks_.emplace(get_runtime(), *disk_); }
  template <class T>
  T run_task(Task<T> task) {
    return simulator.run_task(std::move(task));
  }
  // The users of the disk must have been destroyed.
  void restart(bool loses_power = true) {
    disks_.reset();
    disk_.reset();
    if (loses_power) drive.lose_power();
    disk_ = drive.open_disk(simulator);
  }
  void restore_image(const DriveImage& image) {
    disks_.reset();
    disk_.reset();
    drive.restore_image(image);
    disk_ = drive.open_disk(simulator);
  }

  Simulator simulator;
  SimulatedDrive drive;

 private:
  std::unique_ptr<Disk> disk_ = drive.open_disk(simulator);
  std::optional<DiskSet> disks_;
};

class PosixMachine {
 public:
  PosixMachine() {
    std::string pattern = testing::TempDir() + "hlfs-storage-XXXXXX";
    HLFS_CHECK(mkdtemp(pattern.data()) != nullptr);
    directory = pattern;
    restart();
  }
  ~PosixMachine() {
    close_disk();
    std::error_code ignored;
    std::filesystem::remove_all(directory, ignored);
  }

  Runtime& get_runtime() { return loop; }
  Disk& get_disk() { return *disk_; }
  DiskSet& get_disks() { return disks_ ? *disks_ : disks_.emplace(get_runtime(), *disk_); }
  template <class T>
  T run_task(Task<T> task) {
    return loop.run_task(std::move(task));
  }
  void close_disk() {
    disks_.reset();
    disk_.reset();
  }
  void restart() {
    close_disk();
    disk_ = open_posix_disk(directory, loop).value();
  }

  EventLoop loop;
  std::filesystem::path directory;

 private:
  std::unique_ptr<Disk> disk_;
  std::optional<DiskSet> disks_;
};

using Machines = testing::Types<SimulatedMachine, PosixMachine>;

inline std::string generate_bytes(uint64_t seed, size_t size) {
  std::mt19937_64 random(seed);
  std::string bytes(size, '\0');
  for (char& byte : bytes) byte = static_cast<char>(random());
  return bytes;
}

}  // namespace hlfs
