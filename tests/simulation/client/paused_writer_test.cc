// The times of the writes that a client buffers around a pause in which its clocks stop.
#include "simulation/client/client_fixture.h"

namespace hlfs {
namespace {

// The parameter is the length of the pause in milliseconds.
class PausedWriterTest : public ClientFixture, public testing::WithParamInterface<int> {
 protected:
  std::unique_ptr<OpenFile> create_file(const char* path) {
    return run_task(first_.open_file(path, {.must_create = true})).value();
  }
  Timestamp get_modify_time(const char* path) { return run_task(second_.get_attributes(path)).value().modify_time(); }
};

INSTANTIATE_TEST_SUITE_P(, PausedWriterTest, testing::Values(300, 1500, 60'000));

TEST_P(PausedWriterTest, TimesFollowTheOrderOfTheWrites) {
  const auto first = create_file("/first");
  const auto second = create_file("/second");
  const auto fourth = create_file("/fourth");
  const auto fifth = create_file("/fifth");
  for (OpenFile* file : {first.get(), second.get()}) ASSERT_OK(run_task(file->write(0, Buffer("x"))));
  ASSERT_OK(run_task(second->flush()));
  first_machine_.get_process().pause(PauseMode::kStoppedClocks);
  simulator_.run_for(GetParam() * 1ms);
  ASSERT_OK(run_task(second_.write_file("/third", Buffer("x"))));
  simulator_.run_for(50ms);  // The machines' estimates of the cluster's time differ by their transit times.
  first_machine_.get_process().resume();
  for (OpenFile* file : {fourth.get(), fifth.get()}) ASSERT_OK(run_task(file->write(0, Buffer("x"))));
  for (OpenFile* file : {fifth.get(), fourth.get(), first.get()}) ASSERT_OK(run_task(file->flush()));
  EXPECT_LT(get_modify_time("/first"), get_modify_time("/second"));
  EXPECT_LT(get_modify_time("/second"), get_modify_time("/third"));
  EXPECT_LT(get_modify_time("/third"), get_modify_time("/fourth"));
  EXPECT_LE(get_modify_time("/fourth"), get_modify_time("/fifth"));
}

}  // namespace
}  // namespace hlfs
