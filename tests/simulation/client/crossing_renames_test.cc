// Two renames that both need a confirmation of their clients. See namespace/sender_confirmation.h.
#include "simulation/client/client_fixture.h"
#include "simulation/shard_contacts.h"
#include "support/expected_events.h"

namespace hlfs {
namespace {

class CrossingRenamesTest : public ClientFixture {
 protected:
  // As in a mount, whose renames are confirmed during their prepares.
  CrossingRenamesTest()
      : ClientFixture({.client = {.shows_read_link_counts = false, .shows_changed_link_counts = false}}) {}
};

// Each reserves both names at its file's home, where the other one prepares its target.
TEST_F(CrossingRenamesTest, NeitherWaitsForATimeout) {
  const ExpectedEvents events{"sender.probed_during_prepares"};
  Client& reader = cluster_.add_client().get_client();
  const std::array clients{&first_.get_client(), &second_.get_client()};
  for (int round = 0; round < 20; ++round) {
    const std::array names{EntryName{kRootId, fmt::format("a{}", round)},
                           EntryName{kRootId, fmt::format("b{}", round)}};
    for (const size_t index : {0, 1}) {
      ASSERT_OK(run_task(clients[index]->create(names[index], {})));
      contact_shards(cluster_, *clients[index]);
    }
    for (const EntryName& name : names) ASSERT_OK(run_task(reader.lookup(name)));
    std::vector<Task<Result<Attributes>>> renames;
    for (const size_t index : {0, 1}) renames.push_back(clients[index]->rename(names[index], names[1 - index]));
    for (const Result<Attributes>& result : run_task(wait_for_all(std::move(renames)))) EXPECT_OK(result);
  }
  EXPECT_EQ(count_new_events("lock.wait_timed_out"), 0);
}

}  // namespace
}  // namespace hlfs
