// GoogleTest assertions for Result<T>.
#pragma once

#include <gtest/gtest.h>

#include "common/result.h"

namespace hlfs {

template <class T>
testing::AssertionResult check_success(const Result<T>& result) {
  if (result) return testing::AssertionSuccess();
  return testing::AssertionFailure() << get_error_name(result.error().code) << ": " << result.error().message;
}

template <class T>
testing::AssertionResult check_failure(const Result<T>& result, ErrorCode expected_code) {
  if (has_error(result, expected_code)) return testing::AssertionSuccess();
  return testing::AssertionFailure() << "expected " << get_error_name(expected_code) << ", got "
                                     << (result ? "success" : check_success(result).message());
}

}  // namespace hlfs

#define ASSERT_OK(...) ASSERT_TRUE(::hlfs::check_success(__VA_ARGS__))
#define EXPECT_OK(...) EXPECT_TRUE(::hlfs::check_success(__VA_ARGS__))
#define EXPECT_ERROR(...) EXPECT_TRUE(::hlfs::check_failure(__VA_ARGS__))
// NOLINTBEGIN(bugprone-macro-parentheses): `target` may be a declaration.
#define HLFS_ASSERT_OK_AND_ASSIGN(result, target, ...) \
  auto result = (__VA_ARGS__);                         \
  ASSERT_OK(result);                                   \
  target = std::move(*result)
// NOLINTEND(bugprone-macro-parentheses)
#define ASSERT_OK_AND_ASSIGN(target, ...) \
  HLFS_ASSERT_OK_AND_ASSIGN(HLFS_CONCATENATE(asserted_result_, __COUNTER__), target, __VA_ARGS__)

// For a test that lacks a privilege. In CI it fails instead.
#define SKIP_OUTSIDE_CI(reason)                        \
  do {                                                 \
    ASSERT_EQ(std::getenv("CI"), nullptr) << (reason); \
    GTEST_SKIP() << (reason);                          \
  } while (false)
