// The result of a link or rename describes its source and its target at one instant.
#include "routing/router.h"
#include "shard/lock_table.h"
#include "simulation/scenarios/scenario.h"
#include "simulation/shard_contacts.h"

namespace hlfs::history {
namespace {

constexpr ShardId kHome{0};
constexpr ShardId kSourceHolder{1};
constexpr ShardId kTargetHolder{2};
constexpr ShardId kOtherShard{3};

// The move of the file stays at "move.staged", so its name changes commit serially.
class MovingSourceScenario : public Scenario {
 protected:
  MovingSourceScenario() {
    cluster_.get_network().get_options().reset_after_partition_probability = 0;
    cluster_.set_step_hook([this](ProtocolStep step) -> Task<> {
      if (step.file_id != file_id_) co_return;
      is_staged_ |= step.name == "move.staged";
      while ((step.name == "move.staged" && suspends_move_) ||
             (step.name == "operation.prepared" && suspends_decisions_)) {
        co_await sleep_for(simulator_, 1ms);
      }
    });
    expect_success(make_rename(original_, source_));
    EXPECT_TRUE(simulator_.run_until([this] { return is_staged_; }, 10min));
    for (SimulatedClient* client : {&client_, &other_client_}) contact_shards(cluster_, client->get_client());
  }
  void TearDown() override {
    suspends_move_ = false;
    Scenario::TearDown();
  }

  template <class Message>
  void set_operands(Message& message) {
    message.set_file_id(file_id_);
    *message.mutable_source() = router_.make_name_reference(source_.directory_id, source_.name);
    *message.mutable_target() = router_.make_name_reference(target_.directory_id, target_.name);
  }
  // call_ finds the source on the home, and then waits for the target's lock until the source has been renamed to it.
  void start_call_during_rename() {
    suspends_decisions_ = true;
    const PendingOutcome rename = start_operation(client_, make_rename(source_, target_));
    simulator_.run_for(50ms);
    call_.request.set_priority(kOldestPriority);
    other_client_.get_tasks().spawn(store_result(router_.call_shard(kHome, call_), reply_));
    simulator_.run_for(50ms);
    EXPECT_FALSE(reply_.has_value());
    suspends_decisions_ = false;
    EXPECT_OK(wait_for_outcome(rename));
    simulator_.run_for(50ms);
  }
  ShardResult wait_for_reply() {
    EXPECT_TRUE(simulator_.run_until([this] { return reply_.has_value(); }, 1min));
    return reply_.value();
  }

  const EntryName original_ = find_name_on(kHome, "original");
  const EntryName source_ = find_name_on(kSourceHolder, "source");
  const EntryName target_ = find_name_on(kTargetHolder, "target");
  const FileId file_id_ = create_file(original_);
  Router& router_ = other_client_.get_client().get_router();
  ShardCall call_ = router_.make_call(1h, Delivery::kExactlyOnce);

 private:
  bool is_staged_ = false;
  bool suspends_move_ = true;
  bool suspends_decisions_ = false;
  std::optional<ShardResult> reply_;
};

INSTANTIATE_TEST_SUITE_P(, MovingSourceScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(MovingSourceScenario, LinkNeverSeesBothNamesOfARename) {
  set_operands(*call_.request.mutable_link());
  start_call_during_rename();
  EXPECT_ERROR(wait_for_reply(), ErrorCode::kStaleEntry);
}

// An outdated hint delays the prepare of the source until the file has that name again.
TEST_P(MovingSourceScenario, ExclusiveRenameNeverSeesBothNamesOfAReversedRename) {
  has_complete_history_ = false;
  proto::Rename& rename = *call_.request.mutable_rename();
  set_operands(rename);
  rename.set_no_replace(true);
  rename.mutable_source()->set_holder_hint(kOtherShard);
  cluster_.get_network().partition_one_way(cluster_.get_server(kHome).get_process(),
                                           cluster_.get_server(kOtherShard).get_process());
  start_call_during_rename();
  expect_success(make_rename(target_, source_));
  cluster_.get_network().heal_all();
  EXPECT_OK(wait_for_reply());
  expect_name(target_, file_id_, 1);
}

// PathClient needs several requests for the operations of these tests.
class PathOperandScenario : public Scenario {
 protected:
  static constexpr Duration kSendDelay = 100ms;
  static constexpr int kMaximumRequestCount = 10;

  // The recall of a lease would delay the changes by kSendDelay too.
  PathOperandScenario() : Scenario({.client = {.uses_leases = false}}) {
    has_complete_history_ = false;
    contact_shards(cluster_, other_client_.get_client());
    cluster_.get_network().set_send_delay(other_client_.get_process(), kSendDelay);
  }

  // Executes `changes` after about `request_count` requests of `operation`.
  Result<Attributes> run_with_changes(Task<Result<Attributes>> operation, int request_count,
                                      const std::vector<Operation>& changes) {
    std::optional<Result<Attributes>> result;
    TaskScope tasks;
    tasks.spawn(store_result(std::move(operation), result));
    simulator_.run_for(request_count * kSendDelay + kSendDelay / 4);
    for (const Operation& change : changes) expect_success(change);
    cluster_.run_task(tasks.wait_until_empty());
    return result.value();
  }

  PathClient paths_{other_client_.get_client()};
};

INSTANTIATE_TEST_SUITE_P(, PathOperandScenario, testing::Values(Timing{.step = "forced"}), get_timing_name);

TEST_P(PathOperandScenario, InvalidLinkNeverSeesBothNamesOfARename) {
  for (int request_count = 0; request_count < kMaximumRequestCount; ++request_count) {
    for (const bool links_directory : {false, true}) {
      const EntryName source{kRootId, fmt::format("source-{}-{}", request_count, links_directory)};
      const EntryName target{kRootId, source.name + "-target"};
      expect_success(links_directory ? make_create_directory(source) : make_create(source));
      const Result<Attributes> result =
          run_with_changes(paths_.link("/" + source.name, "/" + target.name + (links_directory ? "" : "/")),
                           request_count, {make_rename(source, target)});
      EXPECT_TRUE(has_error(result, ErrorCode::kNotFound) ||
                  (links_directory && has_error(result, ErrorCode::kNotPermitted)))
          << source.name;
    }
  }
}

TEST_P(PathOperandScenario, InvalidLinkNeverSeesBothNamesOfARenameAndItsReversal) {
  for (int request_count = 0; request_count < 4; ++request_count) {
    for (Duration reversal_delay = 0s; reversal_delay < 4 * kSendDelay; reversal_delay += kSendDelay / 2) {
      const EntryName first_name{kRootId, fmt::format("file-{}-{}", request_count, reversal_delay / 1ms)};
      const EntryName second_name{kRootId, first_name.name + "-renamed"};
      expect_success(make_create(first_name));
      std::optional<Result<Attributes>> result;
      TaskScope tasks;
      tasks.spawn(store_result(paths_.link("/" + first_name.name, "/" + second_name.name + "/"), result));
      simulator_.run_for(request_count * kSendDelay + kSendDelay / 4);
      expect_success(make_rename(first_name, second_name));
      simulator_.run_for(reversal_delay);
      expect_success(make_rename(second_name, first_name));
      cluster_.run_task(tasks.wait_until_empty());
      EXPECT_ERROR(result.value(), ErrorCode::kNotFound);
    }
  }
}

TEST_P(PathOperandScenario, RenameWithTrailingSlashNeverMovesARegularFile) {
  for (int request_count = 0; request_count < 2; ++request_count) {
    const EntryName source{kRootId, fmt::format("source-{}", request_count)};
    create_directory(source);
    EXPECT_ERROR(run_with_changes(paths_.rename("/" + source.name + "/", "/target"), request_count,
                                  {make_remove_directory(source), make_create(source)}),
                 ErrorCode::kNotDirectory);
  }
}

}  // namespace
}  // namespace hlfs::history
