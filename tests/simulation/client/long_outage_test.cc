// Changes whose client is cut off for longer than the default operation_timeout.
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class LongOutageTest : public ClientFixture {
 protected:
  LongOutageTest() : ClientFixture({.server_count = 1, .server = {.cluster_id = 1}}) {}
};

TEST_F(LongOutageTest, ChangeInFlightIsRepeatedForTheWholeTimeout) {
  SimulatedClient& machine = cluster_.add_client({.operation_timeout = 1h});
  PathClient client(machine.get_client());
  ASSERT_OK(run_task(client.create_directory("/first")));
  cluster_.get_network().isolate(machine.get_process());
  Timer healing(simulator_);
  healing.start(15min, [this] { cluster_.get_network().heal_all(); });
  EXPECT_OK(run_task(client.create_directory("/second")));
}

TEST_F(LongOutageTest, WriteErrorOfAFileDestroyedWithoutCloseIsLogged) {
  std::ostringstream log;
  const ScopeGuard restore_logger([logger = spdlog::default_logger()] { spdlog::set_default_logger(logger); });
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("test", std::make_shared<spdlog::sinks::ostream_sink_mt>(log)));
  ASSERT_OK_AND_ASSIGN(auto file, run_task(first_.open_file("/file", {.must_create = true})));
  cluster_.get_network().isolate(first_machine_.get_process());
  ASSERT_OK(run_task(file->write(0, Buffer("content"))));
  file.reset();
  simulator_.run_for(6min);
  EXPECT_THAT(log.str(), testing::ContainsRegex("buffered writes of file_id=.* were lost"));
}

}  // namespace
}  // namespace hlfs
