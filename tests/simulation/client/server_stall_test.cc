// All servers lose their processors together, and get them back at different times.
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class ServerStallTest : public ClientFixture {
 protected:
  void stall_servers(Duration duration, size_t late_server_count) {
    const size_t server_count = cluster_.get_server_count();
    for (size_t index = 0; index < server_count; ++index) cluster_.get_server(index).get_process().pause();
    simulator_.run_for(duration);
    for (size_t index = late_server_count; index < server_count; ++index)
      cluster_.get_server(index).get_process().resume();
    simulator_.run_for(300ms);  // A third of the election timeout.
    for (size_t index = 0; index < late_server_count; ++index) cluster_.get_server(index).get_process().resume();
  }
};

TEST_F(ServerStallTest, StallOfAllServersDeposesNoLeader) {
  simulator_.run_for(10s);
  const uint64_t election_count = count_new_events("raft.leader_elected");
  for (const size_t late_server_count : {size_t{1}, cluster_.get_server_count() - 1}) {
    for (Duration duration = 100ms; duration < 3s; duration += 280ms) {
      stall_servers(duration, late_server_count);
      simulator_.run_for(2s);
      ASSERT_EQ(count_new_events("raft.leader_elected"), election_count)
          << "late_server_count=" << late_server_count << ", duration=" << to_seconds(duration);
    }
  }
}

}  // namespace
}  // namespace hlfs
