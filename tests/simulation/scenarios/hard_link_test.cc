// Scenarios 1 to 3: hard links while a file moves.
#include "simulation/scenarios/scenario.h"

namespace hlfs::history {

// A file that has a name on its home stays there, so no link is on the old home.
void Scenario::move_file_with_links(size_t link_count) {
  const EntryName original = find_name_on(kNewShard, "genome.fa");
  const ShardId old_home = get_old_shard(original);
  const auto is_elsewhere = [&](const EntryName& name) { return get_new_shard(name) != old_home; };
  const FileId file_id = create_file(original);
  std::vector<EntryName> links;
  while (links.size() < link_count) {
    links.push_back(
        find_name(create_directory({directory_id_, fmt::format("run{}", links.size())}), "ref", is_elsewhere));
    expect_success(make_link(original, links.back()));
  }
  size_t move_count = 0;
  on_step_ = [&](const ProtocolStep& step) { move_count += step.name == "move.committed" && step.file_id == file_id; };
  reach_step(file_id);

  for (const EntryName& link : links) {
    const EntryName extra = find_name(link.directory_id, "extra", is_elsewhere);
    const PendingOutcome lookup = start_operation(other_client_, make_lookup(link));
    expect_success(make_link(link, extra));
    expect_success(make_unlink(extra));
    EXPECT_OK(wait_for_outcome(lookup));
  }

  finish_rebalance();
  on_step_ = {};
  EXPECT_GE(move_count, 1);
  EXPECT_NE(locate_file(original).home, old_home);
  for (const EntryName& link : links) expect_name(link, file_id, link_count + 1);
}

namespace {

TEST_P(MigrationScenario, LinkOnThirdServerSurvivesUnlinkOfOriginalName) {
  const EntryName original = find_name_on(kNewShard, "genome.fa");
  const EntryName link = find_name_on(get_third_shard(original), "link");
  const FileId file_id = create_file(original);
  reach_step(file_id);
  const uint64_t racing_link_count = get_event_count("race.third_server_link_during_move");
  const uint64_t redirect_count = get_event_count("routing.moved_file_followed");

  expect_success(make_link(original, link));
  if (is_step_one_of({"move.selected", "move.staged"})) {
    EXPECT_EQ(get_event_count("race.third_server_link_during_move"), racing_link_count + 1);
  } else if (is_step_one_of({"move.locked", "move.prepared", "move.committed", "repair.started"})) {
    EXPECT_GT(get_event_count("routing.moved_file_followed"), redirect_count);
  }
  expect_success(make_unlink(original));

  finish_rebalance();
  expect_name(link, file_id, 1);
  EXPECT_EQ(locate_file(link).home, get_third_shard(original));
}

TEST_P(MigrationScenario, LinksOnSourceDestinationAndThirdServerResolve) {
  const EntryName original = find_name_on(kNewShard, "genome.fa");
  const std::vector links{find_name_on(get_third_shard(original), "link"), find_name_on(kNewShard, "link"),
                          find_name_on(get_old_shard(original), "link")};
  const EntryName occupied = find_name_on(get_third_shard(original), "occupied");
  const FileId file_id = create_file(original);
  create_file(occupied);
  reach_step(file_id);

  std::vector<PendingOutcome> outcomes;
  outcomes.reserve(links.size());
  for (const EntryName& link : links) outcomes.push_back(start_operation(other_client_, make_link(original, link)));
  EXPECT_ERROR(execute(make_link(original, occupied)), ErrorCode::kExists);
  for (const PendingOutcome& outcome : outcomes) EXPECT_OK(wait_for_outcome(outcome));

  finish_rebalance();
  for (const EntryName& link : links) expect_name(link, file_id, 4);
}

TEST_P(MigrationScenario, PointerOnThirdServerFollowsFile) {
  const EntryName original = find_name_on(kNewShard, "genome.fa");
  const EntryName link = find_name_on(get_third_shard(original), "link");
  const FileId file_id = create_file(original);
  reach_step(file_id);
  expect_success(make_link(file_id, link));
  finish_rebalance();
  expect_name(link, file_id, 2);
  EXPECT_THAT(locate_file(link).home, testing::AnyOf(kNewShard, get_third_shard(original)));
}

TEST_P(MigrationScenario, FileWithTwoLinksMoves) { move_file_with_links(2); }
TEST_P(MigrationScenario, FileWithHundredLinksMoves) { move_file_with_links(100); }
TEST_P(LargeScenario, FileWithFiveThousandLinksMoves) { move_file_with_links(5000); }

TEST_P(MigrationScenario, UnlinkedNameNeverReappears) {
  const EntryName first = find_name_on(kNewShard, "a");
  const EntryName second = find_name_on(get_third_shard(first), "b");
  const FileId file_id = create_file(first);
  expect_success(make_link(first, second));
  reach_step(file_id);
  const uint64_t racing_unlink_count = get_event_count("race.unlink_during_move");

  expect_success(make_unlink(first));
  if (is_step_one_of({"move.selected", "move.staged"})) {
    EXPECT_EQ(get_event_count("race.unlink_during_move"), racing_unlink_count + 1);
  }

  finish_rebalance();
  EXPECT_ERROR(execute(make_lookup(first)), ErrorCode::kNotFound);
  expect_name(second, file_id, 1);
  EXPECT_EQ(locate_file(second).home, get_new_shard(second));
}

TEST_P(MigrationScenario, UnlinkOfBothNamesDeletesBothCopies) {
  const EntryName first = find_name_on(kNewShard, "a");
  const EntryName second = find_name_on(get_third_shard(first), "b");
  const FileId file_id = create_file(first);
  expect_success(make_link(first, second));
  reach_step(file_id);

  const PendingOutcome unlink = start_operation(other_client_, make_unlink(second));
  expect_success(make_unlink(first));
  EXPECT_OK(wait_for_outcome(unlink));

  finish_rebalance();
  simulator_.run_for(3 * cluster_.get_options().server.shard.handle_timeout);
  EXPECT_ERROR(execute(make_get_attributes(file_id)), ErrorCode::kFileDeleted);
}

TEST_P(MigrationScenario, UnlinkRacesLinkOfOtherName) {
  const EntryName first = find_name_on(kNewShard, "a");
  const EntryName second = find_name_on(get_third_shard(first), "b");
  const EntryName third = find_name_on(get_third_shard(second), "c");
  const FileId file_id = create_file(first);
  expect_success(make_link(first, second));
  reach_step(file_id);

  const PendingOutcome link = start_operation(other_client_, make_link(second, third));
  expect_success(make_unlink(first));
  EXPECT_OK(wait_for_outcome(link));
  expect_success(make_unlink(second));

  finish_rebalance();
  expect_name(third, file_id, 1);
  EXPECT_EQ(locate_file(third).home, get_new_shard(third));
}

}  // namespace
}  // namespace hlfs::history
