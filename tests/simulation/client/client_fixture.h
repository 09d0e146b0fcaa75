#pragma once

#include <deque>
#include <string>

#include "client/path_client.h"
#include "common/event_counter.h"
#include "simulation/simulated_cluster.h"
#include "support/assertions.h"

namespace hlfs {

// A cluster with two clients, `first_` and `second_`.
class ClientFixture : public testing::Test {
 protected:
  explicit ClientFixture(SimulatedClusterOptions options = {}) : cluster_(std::move(options)) {}

  template <class T>
  T run_task(Task<T> task) {
    return cluster_.run_task(std::move(task));
  }

  // Returns how often the event has occurred since the test began.
  uint64_t count_new_events(const std::string& name) const {
    return get_event_counts().at(name) - initial_counts_.at(name);
  }

  // Returns the bytes, or the name of the error.
  static std::string describe_content(const Result<Buffer>& content) {
    return std::string(content ? content->get_view() : get_error_name(content.error().code));
  }

  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.get_simulator();
  SimulatedClient& first_machine_ = cluster_.add_client();
  SimulatedClient& second_machine_ = cluster_.add_client();
  PathClient first_{first_machine_.get_client()};
  PathClient second_{second_machine_.get_client()};
  const std::map<std::string, uint64_t> initial_counts_ = get_event_counts();
};

}  // namespace hlfs
