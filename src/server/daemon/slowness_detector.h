// Decides whether a server is slower than its peers. journal/slow-servers.md explains the constants.
#pragma once

#include <bitset>
#include <span>

#include "common/time.h"
#include "proto/management.pb.h"

namespace hlfs {

// What explains some latency without a fault.
struct ServerActivity {
  bool is_importing = false;  // It receives a rebalance or a rebuild.
  bool is_busy = false;       // It has had bulk transfers or waiting requests for most of the window.
};

class SlownessDetector {
 public:
  // Takes the mean latencies of one window of about a second, and those of the peers' latest windows.
  void add_window(const proto::ServerLatencies& own, std::span<const proto::ServerLatencies> peers,
                  ServerActivity activity, Instant now);
  // Takes the mean delay of a timer over `duration`, which is at least 250 ms, and the latest reports of the peers.
  // So a server that lacks a processor becomes slow within about a second.
  void add_wakeup_window(Duration delay, Duration duration, std::span<const proto::ServerLatencies> peers,
                         ServerActivity activity, Instant now);

  bool is_slow() const { return is_slow_; }
  // Whether it has also been an outlier in most windows of several seconds.
  bool is_persistently_slow() const { return is_persistently_slow_; }
  // Describes the latest window in which the server was an outlier.
  const proto::SlownessReport& get_report() const { return report_; }

 private:
  // The latest wakeup windows that were outliers, and had only short gaps between them.
  struct StallSequence {
    Instant start_time;
    Instant end_time = Instant::min();
    int window_count = 0;
  };

  void set_slow(Instant now);

  bool is_slow_ = false;
  bool is_persistently_slow_ = false;
  StallSequence stalls_;
  proto::SlownessReport report_;
  std::bitset<6> outlier_windows_;
  std::bitset<10> elevated_windows_;  // They exceed half of the limit.
  Instant change_time_;
  Duration hold_duration_{};  // The minimum duration of the current or latest slow state.
};

}  // namespace hlfs
