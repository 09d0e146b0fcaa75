#include "history/history.h"

#include <google/protobuf/text_format.h>

#include <istream>
#include <map>

namespace hlfs::history {
namespace {

bool is_mutation(Kind kind) {
  return kind != LOOKUP && kind != LIST && kind != GET_ATTRIBUTES && kind != READ && kind != GET_XATTR;
}

bool is_resource_error(ErrorCode code) {
  return is_refusal(code) || code == ErrorCode::kNoSpace || code == ErrorCode::kSnapshotExpired ||
         code == ErrorCode::kIoError || code == ErrorCode::kCorruption;
}

}  // namespace

std::optional<ErrorCode> find_error_code(const Outcome& outcome) {
  if (outcome.error().empty()) return std::nullopt;
#define HLFS_MATCH_ERROR_CODE(name, value, error_number) \
  if (outcome.error() == get_error_name(ErrorCode::name)) return ErrorCode::name;
  HLFS_ERROR_CODES(HLFS_MATCH_ERROR_CODE)
#undef HLFS_MATCH_ERROR_CODE
  return std::nullopt;
}

Effect get_effect(const Operation& operation) {
  const bool may_write = is_mutation(operation.kind());
  const std::optional<ErrorCode> code = find_error_code(operation.outcome());
  if (!operation.has_outcome() || (code && is_outcome_unknown(*code))) {
    return may_write ? Effect::kMayWrite : Effect::kNone;
  }
  if (code && (is_resource_error(*code) || code == ErrorCode::kWriteFenced)) return Effect::kNone;
  return may_write && !code ? Effect::kWrites : Effect::kReads;
}

std::string format_operation(const Operation& operation) { return operation.ShortDebugString(); }

Result<History> parse_history(std::istream& input) {
  std::string line;
  if (!std::getline(input, line) || line != kHistoryHeader) {
    return make_error(ErrorCode::kUnknownVersion, "line 1: expected \"{}\"", kHistoryHeader);
  }
  History history;
  std::map<std::pair<uint64_t, uint64_t>, size_t> indexes;
  for (size_t line_number = 2; std::getline(input, line) && !input.eof(); ++line_number) {
    if (line == kHistoryHeader) continue;
    Operation operation;
    if (!google::protobuf::TextFormat::ParseFromString(line, &operation)) {
      return make_error(ErrorCode::kInvalidArgument, "line {}: not an Operation in text format", line_number);
    }
    if (!operation.outcome().error().empty() && !find_error_code(operation.outcome())) {
      return make_error(ErrorCode::kInvalidArgument, "line {}: unknown error \"{}\"", line_number,
                        operation.outcome().error());
    }
    const auto [position, is_new] = indexes.try_emplace({operation.client_id(), operation.sequence()}, history.size());
    if (is_new) history.emplace_back();
    history[position->second] = std::move(operation);
  }
  return history;
}

}  // namespace hlfs::history
