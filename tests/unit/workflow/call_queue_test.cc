#include "workflow/call_queue.h"

#include <gmock/gmock.h>

#include <cstdlib>
#include <filesystem>
#include <fstream>

#include "workflow/problem_log.h"

namespace hlfs::workflow {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

class CallQueueTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_NE(::mkdtemp(root_.data()), nullptr);
    path_ = root_ + "/file";
    queue_.add_file_write(path_, file_, /*calls_fsync=*/true);
    queue_.add_stat(path_, file_);
    queue_.add_file_read(path_, "ACGT");
    queue_.add_listing(root_, {"file"});
    ASSERT_EQ(collect_wrong_answers(), "");
  }

  void TearDown() override { fs::remove_all(root_); }

  std::string collect_wrong_answers() {
    std::string problems;
    while (queue_.get_call_count() > 0) {
      const CallResult result = queue_.issue_call();
      EXPECT_EQ(result.outcome, result.problem.empty() ? Outcome::kSuccess : Outcome::kWrongAnswer);
      problems += result.problem;
    }
    return problems;
  }

  std::string check_stat() {
    queue_.add_stat(path_, file_);
    return collect_wrong_answers();
  }

  std::string root_ = testing::TempDir() + "hlfs-workflow-XXXXXX";
  std::string path_;
  std::shared_ptr<File> file_ = std::make_shared<File>("ACGT");
  CallQueue queue_;
};

TEST_F(CallQueueTest, DetectsLostFile) {
  fs::remove(path_);
  EXPECT_THAT(check_stat(), HasSubstr("No such file"));
}

TEST_F(CallQueueTest, DetectsChangedInodeNumber) {
  fs::copy_file(path_, root_ + "/copy");
  fs::rename(root_ + "/copy", path_);
  EXPECT_THAT(check_stat(), HasSubstr("st_ino="));
}

TEST_F(CallQueueTest, DetectsChangedModifyTime) {
  fs::last_write_time(path_, fs::last_write_time(path_) + 1ns);
  EXPECT_THAT(check_stat(), HasSubstr("st_mtim="));
}

TEST_F(CallQueueTest, DetectsWrongLinkCount) {
  fs::create_hard_link(path_, root_ + "/link");
  EXPECT_THAT(check_stat(), HasSubstr("st_nlink=2, expected 1"));
  queue_.add_stat(path_, file_, {.minimum = 3});
  EXPECT_THAT(collect_wrong_answers(), HasSubstr("st_nlink=2, expected 3"));
}

TEST_F(CallQueueTest, DetectsTruncation) {
  fs::resize_file(path_, 3);
  EXPECT_THAT(check_stat(), HasSubstr("st_size=3, expected 4"));
  queue_.add_file_read(path_, "ACGT");
  EXPECT_THAT(collect_wrong_answers(), HasSubstr("transferred 3 bytes, expected 4"));
}

TEST_F(CallQueueTest, DetectsWrongContent) {
  std::ofstream(path_) << "ACGA";
  queue_.add_file_read(path_, "ACGT");
  EXPECT_THAT(collect_wrong_answers(), HasSubstr("content differs"));
}

TEST_F(CallQueueTest, DetectsStaleName) {
  queue_.add_missing_stat(path_);
  EXPECT_THAT(collect_wrong_answers(), HasSubstr("expected No such file"));
}

TEST_F(CallQueueTest, DetectsMissingAndExtraListingEntries) {
  queue_.add_listing(root_, {"file", "other"});
  EXPECT_THAT(collect_wrong_answers(), HasSubstr("names="));
  queue_.add_listing(root_, {});
  EXPECT_THAT(collect_wrong_answers(), HasSubstr("names="));
}

TEST_F(CallQueueTest, DetectsWrongSymlinkTarget) {
  queue_.add_symlink("file", root_ + "/symlink");
  queue_.add_readlink(root_ + "/symlink", "other");
  EXPECT_THAT(collect_wrong_answers(), HasSubstr("target=file, expected other"));
}

TEST_F(CallQueueTest, DetectsMissingAncestorAndUnexpectedSymlink) {
  queue_.add_existing_mkdirs(root_, "/directory");
  EXPECT_THAT(collect_wrong_answers(), HasSubstr("directory: Success, expected File exists"));
  queue_.add_existing_mkdirs(root_, "/directory");
  queue_.add_nonlink_readlinks(root_, "/directory");
  EXPECT_EQ(queue_.get_call_count(), 4);
  EXPECT_EQ(collect_wrong_answers(), "");
  queue_.add_symlink("file", root_ + "/symlink");
  queue_.add_nonlink_readlinks(root_, "/symlink");
  EXPECT_THAT(collect_wrong_answers(), HasSubstr("symlink: Success, expected Invalid argument"));
}

TEST_F(CallQueueTest, RefusedCallIsAnErrorAndItsDependentsAreUnissued) {
  queue_.add_file_write(root_ + "/" + std::string(300, 'x'), file_, /*calls_fsync=*/false);
  ProblemLog problem_log;
  EXPECT_FALSE(problem_log.issue_all_calls(queue_));
  EXPECT_EQ(problem_log.format_problems()["error_count"], 1);
  EXPECT_EQ(problem_log.format_problems()["unissued_count"], 3);
}

}  // namespace
}  // namespace hlfs::workflow
