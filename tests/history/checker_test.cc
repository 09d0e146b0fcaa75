#include "history/checker.h"

#include <gmock/gmock.h>
#include <google/protobuf/text_format.h>

#include <sstream>

#include "common/checksum.h"
#include "history/content.h"
#include "support/assertions.h"

namespace hlfs::history {
namespace {

using testing::HasSubstr;

std::string format_name(const char* field, const char* name, uint64_t directory_id = 1) {
  return fmt::format("{} {{ directory_id: {} name: '{}' }} ", field, directory_id, name);
}
std::string lookup(const char* name, uint64_t directory_id = 1) { return format_name("name", name, directory_id); }
std::string create(const char* name, uint64_t directory_id = 1) { return "kind: CREATE " + lookup(name, directory_id); }
std::string create_directory(const char* name, uint64_t directory_id = 1) {
  return create(name, directory_id) + "type: FILE_TYPE_DIRECTORY ";
}
std::string unlink(const char* name) { return "kind: UNLINK " + lookup(name); }
std::string link(const char* source, const char* target) {
  return "kind: LINK " + lookup(source) + format_name("target", target);
}
std::string rename(const char* source, const char* target, uint64_t target_directory_id = 1) {
  return "kind: RENAME " + lookup(source) + format_name("target", target, target_directory_id);
}
std::string return_file(uint64_t file_id, const char* fields = "") {
  return fmt::format("outcome {{ file {{ file_id: {} {} }} }}", file_id, fields);
}
std::string return_error(ErrorCode code) { return fmt::format("outcome {{ error: '{}' }}", get_error_name(code)); }
std::string return_bytes(const std::string& bytes) {
  return fmt::format("outcome {{ length: {} checksum: {} }}", bytes.size(), compute_crc32c(bytes));
}
constexpr const char* kSuccess = "outcome {}";

class CheckerTest : public testing::Test {
 protected:
  void add_operation(int64_t invoke_time, int64_t return_time, const std::string& text) {
    Operation& operation = history_.emplace_back();
    ASSERT_TRUE(google::protobuf::TextFormat::ParseFromString(text, &operation));
    operation.set_invoke_time(invoke_time);
    operation.set_return_time(return_time);
  }
  // Adds an operation after all the earlier ones of this function, at times from 10 on.
  void add_next(const std::string& text) {
    time_ += 10;
    add_operation(time_, time_ + 5, text);
  }
  bool is_linearizable() { return check_history(history_).verdict == Verdict::kLinearizable; }
  // Returns whether `text` may come next, and leaves the history unchanged.
  bool permits_next(const std::string& text) {
    EXPECT_TRUE(is_linearizable());
    add_next(text);
    const bool is_permitted = is_linearizable();
    history_.pop_back();
    return is_permitted;
  }

  History history_;
  int64_t time_ = 0;
};

TEST_F(CheckerTest, DirectoryTimesChangeIfAndOnlyIfAnEntryDoes) {
  const auto read_times = [](int modify_time, int change_time) {
    const std::string fields = fmt::format("type: FILE_TYPE_DIRECTORY link_count: 1 modify_time: {} change_time: {}",
                                           modify_time, change_time);
    return "kind: GET_ATTRIBUTES file_id: 1 " + return_file(1, fields.c_str());
  };
  add_next(read_times(5, 5));
  EXPECT_TRUE(permits_next(read_times(5, 5)));
  EXPECT_FALSE(permits_next(read_times(6, 5)));
  EXPECT_FALSE(permits_next(read_times(5, 6)));
  add_next(create("a") + return_file(7));
  EXPECT_TRUE(permits_next(read_times(6, 6)));
  EXPECT_FALSE(permits_next(read_times(5, 6)));
  EXPECT_FALSE(permits_next(read_times(6, 5)));
  EXPECT_FALSE(permits_next(read_times(6, 4)));
}

TEST_F(CheckerTest, RejectsFalseNotFoundAndWrongIdentity) {
  add_next(create("a") + return_file(7));
  EXPECT_TRUE(permits_next(lookup("a") + return_file(7)));
  EXPECT_FALSE(permits_next(lookup("a") + return_error(ErrorCode::kNotFound)));
  EXPECT_FALSE(permits_next(lookup("a") + return_file(8)));
  EXPECT_FALSE(permits_next(create("a") + return_file(8)));
  EXPECT_FALSE(permits_next(create("b") + return_file(7)));
  EXPECT_FALSE(permits_next(create("b") + return_error(ErrorCode::kExists)));
  EXPECT_TRUE(permits_next(lookup("a") + return_error(ErrorCode::kUnreachable)));
}

TEST_F(CheckerTest, CounterexampleNamesOperationStateAndCause) {
  add_next(create("a") + return_file(7));
  add_next(lookup("a") + return_error(ErrorCode::kNotFound));
  const std::string text = check_history(history_).counterexample;
  EXPECT_THAT(text, HasSubstr(std::string(get_error_name(ErrorCode::kNotFound))));
  EXPECT_THAT(text, HasSubstr("entry 1/a is file 7"));
  EXPECT_THAT(text, HasSubstr("kind: CREATE"));
}

TEST_F(CheckerTest, LinkCountEqualsNameCount) {
  add_next(create("a") + return_file(7));
  add_next(link("a", "b") + return_file(7, "link_count: 2"));
  add_next(create("c") + return_file(8));
  add_next(rename("c", "a") + return_file(8));
  EXPECT_TRUE(permits_next(lookup("b") + return_file(7, "link_count: 1")));
  EXPECT_FALSE(permits_next(lookup("b") + return_file(7, "link_count: 2")));
}

TEST_F(CheckerTest, OnlyNamelessFileMayBeDeleted) {
  const std::string request = "kind: GET_ATTRIBUTES file_id: 7 ";
  add_next(create("a") + return_file(7));
  EXPECT_FALSE(permits_next(request + return_error(ErrorCode::kFileDeleted)));
  add_next(unlink("a") + kSuccess);
  EXPECT_TRUE(permits_next(request + return_error(ErrorCode::kFileDeleted)));
  EXPECT_TRUE(permits_next(request + return_file(7, "link_count: 0")));
  EXPECT_FALSE(permits_next("kind: LINK file_id: 7 " + format_name("target", "b") + return_file(7)));
}

TEST_F(CheckerTest, RenameShowsNeitherBothNamesNorNone) {
  add_next(create("a") + return_file(7));
  add_operation(16, 1000, rename("a", "b") + return_file(7));
  const History prefix = history_;
  add_next(lookup("b") + return_file(7));
  EXPECT_FALSE(permits_next(lookup("a") + return_file(7)));
  history_ = prefix;
  add_next(lookup("a") + return_error(ErrorCode::kNotFound));
  EXPECT_FALSE(permits_next(lookup("b") + return_error(ErrorCode::kNotFound)));
}

TEST_F(CheckerTest, OnlyOneOfTwoRenamesSucceeds) {
  add_next(create("a") + return_file(7));
  add_operation(16, 1000, rename("a", "x") + return_file(7));
  EXPECT_TRUE(permits_next(rename("a", "y") + return_error(ErrorCode::kNotFound)));
  EXPECT_FALSE(permits_next(rename("a", "y") + return_file(7)));
}

TEST_F(CheckerTest, ListingIsSnapshot) {
  const auto list = [](const char* entries) { return fmt::format("kind: LIST file_id: 1 outcome {{ {} }}", entries); };
  add_next(create("a") + return_file(7));
  add_operation(16, 1000, rename("a", "b") + return_file(7));
  EXPECT_TRUE(permits_next(list("entries { name: 'a' file_id: 7 }")));
  EXPECT_TRUE(permits_next(list("entries { name: 'b' file_id: 7 }")));
  EXPECT_FALSE(permits_next(list("")));
  EXPECT_FALSE(permits_next(list("entries { name: 'a' file_id: 7 } entries { name: 'b' file_id: 7 }")));
  EXPECT_FALSE(permits_next(list("entries { name: 'a' file_id: 7 } entries { name: 'a' file_id: 7 }")));
}

TEST_F(CheckerTest, CrossedDirectoryRenamesCannotBothSucceed) {
  add_next(create_directory("a") + return_file(2));
  add_next(create_directory("b", 2) + return_file(3));
  add_next(create_directory("c") + return_file(4));
  add_next(create_directory("d", 4) + return_file(5));
  add_operation(46, 1000, rename("a", "a", 5) + return_file(2));
  EXPECT_TRUE(permits_next(rename("c", "c", 3) + return_error(ErrorCode::kInvalidArgument)));
  EXPECT_FALSE(permits_next(rename("c", "c", 3) + return_file(4)));
}

TEST_F(CheckerTest, RemoveDirectoryExcludesCreate) {
  const std::string remove = "kind: REMOVE_DIRECTORY " + lookup("d");
  add_next(create_directory("d") + return_file(2));
  EXPECT_FALSE(permits_next(remove + return_error(ErrorCode::kNotEmpty)));
  add_operation(26, 1000, create("f", 2) + return_file(7));
  EXPECT_TRUE(permits_next(remove + return_error(ErrorCode::kNotEmpty)));
  EXPECT_FALSE(permits_next(remove + kSuccess));
}

TEST_F(CheckerTest, UnknownOutcomeTakesEffectLateAndAtMostOnce) {
  add_next(create("a"));
  add_next(rename("a", "b") + return_error(ErrorCode::kOutcomeUnknown));
  add_next(lookup("b") + return_error(ErrorCode::kNotFound));
  add_next(lookup("b") + return_file(7));
  add_next(unlink("b") + kSuccess);
  EXPECT_FALSE(permits_next(lookup("a") + return_file(8)));
  EXPECT_FALSE(permits_next(lookup("b") + return_file(7)));
}

TEST_F(CheckerTest, RefusedOperationHasNoEffect) {
  add_next(create("a") + return_error(ErrorCode::kUnreachable));
  EXPECT_FALSE(permits_next(lookup("a") + return_file(7)));
}

TEST_F(CheckerTest, ContentFollowsWritesAppendsAndHoles) {
  const std::string read = "kind: READ file_id: 7 length: 100 ";
  add_next(create("a") + "length: 8 seed: 1 " + return_file(7));
  add_next(std::string("kind: WRITE file_id: 7 offset: 2 length: 2 seed: 2 ") + kSuccess);
  add_next(std::string("kind: PUNCH_HOLE file_id: 7 offset: 5 length: 1 ") + kSuccess);
  add_next("kind: APPEND file_id: 7 length: 3 seed: 3");
  const std::string expected = generate_content(1, 8).replace(2, 2, generate_content(2, 2)).replace(5, 1, 1, '\0');
  const std::string appended = generate_content(3, 3);
  EXPECT_TRUE(permits_next(read + return_bytes(expected)));
  EXPECT_TRUE(permits_next(read + return_bytes(expected + appended)));
  EXPECT_FALSE(permits_next(read + return_bytes(expected + appended + appended)));
  EXPECT_FALSE(permits_next(read + return_bytes(generate_content(1, 8))));
}

TEST_F(CheckerTest, AttributesChangeOnlyThroughOperations) {
  add_next(create("a") + "mode: 420 " + return_file(7, "modify_time: 5 change_time: 5"));
  EXPECT_FALSE(permits_next(lookup("a") + return_file(7, "change_time: 6")));
  EXPECT_FALSE(permits_next(link("a", "b") + return_file(7, "modify_time: 6")));
  EXPECT_FALSE(permits_next(link("a", "b") + return_file(7, "change_time: 4")));
  add_next("kind: SET_ATTRIBUTES file_id: 7 mode: 384 " + return_file(7));
  EXPECT_FALSE(permits_next(lookup("a") + return_file(7, "mode: 420")));
  add_next(std::string("kind: SET_XATTR file_id: 7 xattr_name: 'x' xattr_value: 'v' ") + kSuccess);
  EXPECT_TRUE(permits_next("kind: GET_XATTR file_id: 7 xattr_name: 'x' outcome { xattr_value: 'v' }"));
  EXPECT_FALSE(permits_next("kind: GET_XATTR file_id: 7 xattr_name: 'x' " + return_error(ErrorCode::kNoAttribute)));
}

TEST_F(CheckerTest, ClockErrorExtendsOperations) {
  add_next(create("a") + return_file(7));
  add_next(lookup("a") + return_error(ErrorCode::kNotFound));
  EXPECT_EQ(check_history(history_, {.clock_error = 4ns}).verdict, Verdict::kNotLinearizable);
  EXPECT_EQ(check_history(history_, {.clock_error = 5ns}).verdict, Verdict::kLinearizable);
}

TEST_F(CheckerTest, SearchIsLinearInIndependentAmbiguities) {
  constexpr int kFileCount = 500;
  for (int index = 2; index < 2 + kFileCount; ++index) {
    add_operation(0, 1, create(std::to_string(index).c_str()) + return_file(index));
    add_operation(2, 3, fmt::format("kind: SET_ATTRIBUTES file_id: {} mode: 1 {}", index, kSuccess));
    add_operation(2, 3, fmt::format("kind: SET_ATTRIBUTES file_id: {} mode: 2 {}", index, kSuccess));
  }
  add_operation(4, 5, lookup("2") + return_file(2, "mode: 3"));
  const CheckResult result = check_history(history_);
  EXPECT_EQ(result.verdict, Verdict::kNotLinearizable);
  EXPECT_LT(result.visited_state_count, 20 * kFileCount);
}

TEST(HistoryFormatTest, OutcomeReplacesInvocationAndTornLineIsIgnored) {
  Operation operation;
  operation.mutable_name()->set_name("\xff\n\"");
  std::string text = fmt::format("{}\n{}\n", kHistoryHeader, format_operation(operation));
  operation.mutable_outcome()->mutable_file()->set_file_id(7);
  std::istringstream input(text + format_operation(operation) + "\nsequence: 2 na");
  ASSERT_OK_AND_ASSIGN(const History history, parse_history(input));
  ASSERT_EQ(history.size(), 1);
  EXPECT_EQ(history[0].SerializeAsString(), operation.SerializeAsString());
}

TEST(HistoryFormatTest, RefusesUnknownVersionAndMalformedLine) {
  std::istringstream newer("hlfs-history 2\n");
  EXPECT_ERROR(parse_history(newer), ErrorCode::kUnknownVersion);
  std::istringstream malformed("hlfs-history 1\noutcome { error: 'other' }\n");
  EXPECT_ERROR(parse_history(malformed), ErrorCode::kInvalidArgument);
}

}  // namespace
}  // namespace hlfs::history
