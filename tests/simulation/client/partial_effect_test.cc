// A call of several steps may report kUnreachable only if none of them has taken effect.
#include "client/tree_removal.h"
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

class PartialEffectTest : public ClientFixture {
 protected:
  PartialEffectTest() : ClientFixture({.client = {.operation_timeout = 10s}, .creates_wide_directories = false}) {}

  static constexpr const char* kLevels = "/d/d/d/d/d/d/d/d/d/d/d/d";
};

TEST_F(PartialEffectTest, CreationOfDirectories) {
  int partial_count = 0;
  for (Duration delay = 0s;; delay += 700us) {
    const std::string path = fmt::format("/{}", delay.count());
    SimulatedClient& machine = cluster_.add_client();
    PathClient paths(machine.get_client());
    Timer timer(machine.get_client().get_runtime());
    timer.start(delay, [&] { cluster_.get_network().isolate(machine.get_process()); });
    const Result<FileId> created = run_task(paths.create_directories(path + kLevels));
    if (created) break;
    if (!run_task(second_.get_attributes(path))) continue;
    ++partial_count;
    EXPECT_ERROR(created, ErrorCode::kOutcomeUnknown);
  }
  EXPECT_GT(partial_count, 0);
}

TEST_F(PartialEffectTest, UnansweredLookupHasNoEffect) {
  EXPECT_ERROR(run_task(first_.get_attributes("/name")), ErrorCode::kNotFound);
  cluster_.get_network().isolate(first_machine_.get_process());
  EXPECT_ERROR(run_task(first_.get_attributes("/name")), ErrorCode::kUnreachable);
}

TEST_F(PartialEffectTest, RemovalOfATree) {
  cluster_.get_network().partition(first_machine_.get_process(), cluster_.get_server(1).get_process());
  cluster_.get_network().reset_connections(first_machine_.get_process());
  int partial_count = 0;
  for (int tree_index = 0; tree_index < 30; ++tree_index) {
    const std::string path = fmt::format("/{}", tree_index);
    for (int index = 0; index < 8; ++index)
      ASSERT_OK(run_task(second_.create_directories(fmt::format("{}/{}", path, index))));
    std::atomic<uint64_t> removed_count = 0;
    const Status status = run_task(remove_tree(first_, path, removed_count));
    if (status || removed_count == 0) continue;
    ++partial_count;
    EXPECT_ERROR(status, ErrorCode::kOutcomeUnknown);
  }
  EXPECT_GT(partial_count, 0);
}

}  // namespace
}  // namespace hlfs
