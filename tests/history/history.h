// A history, its text format, and the meaning of an outcome.
#pragma once

#include <iosfwd>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"
#include "tests/history/history.pb.h"

namespace hlfs::history {

// The operations of all clients, in any order. The file system starts with an empty root directory.
using History = std::vector<Operation>;

enum class Effect : uint8_t {
  kNone,      // Says nothing about the state: a refusal, a resource error, or a read without an answer.
  kReads,     // A read, or a mutation that failed because of the state.
  kWrites,    // A mutation that succeeded.
  kMayWrite,  // A mutation with an unknown outcome. It takes effect at most once, at any time after its invocation.
};

Effect get_effect(const Operation& operation);
// Returns nullopt if `outcome` is a success or names no ErrorCode.
std::optional<ErrorCode> find_error_code(const Outcome& outcome);

// The text format is the line kHistoryHeader, then one Operation per line in protobuf text format. A client writes an
// operation before it sends it and again with its outcome; the later line replaces the earlier one. The files of
// several clients may be concatenated.
inline constexpr std::string_view kHistoryHeader = "hlfs-history 1";

std::string format_operation(const Operation& operation);
// Ignores a last line without a newline, which a killed client may leave. Fails with kUnknownVersion or
// kInvalidArgument.
Result<History> parse_history(std::istream& input);

}  // namespace hlfs::history
