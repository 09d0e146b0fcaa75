#include "fsck/fsck_report.h"

namespace hlfs {
namespace {

uint64_t sum_counts(const std::map<std::string, uint64_t>& counts) {
  uint64_t sum = 0;
  for (const auto& [kind, count] : counts) sum += count;
  return sum;
}

std::string describe_counts(std::string_view title, const std::map<std::string, uint64_t>& counts) {
  std::string text = fmt::format("{:<12} {}\n", title, sum_counts(counts));
  for (const auto& [kind, count] : counts) text += fmt::format("  {}: {}\n", kind, count);
  return text;
}

}  // namespace

uint64_t FsckReport::get_pending_count() const { return sum_counts(pending_counts); }
uint64_t FsckReport::get_violation_count() const { return sum_counts(violation_counts); }

std::string describe_report(const FsckReport& report) {
  std::string text = fmt::format(
      "files        {} ({} bytes, {} blobs)\ndirectories  {}\nnames        {} ({} pointer entries)\nmisplaced    {}\n",
      report.file_count, report.data_bytes, report.blob_count, report.directory_count, report.name_count,
      report.pointer_count, report.misplaced_count);
  if (report.retained_count > 0) text += fmt::format("retained     {} copies\n", report.retained_count);
  if (report.uncompared_replica_count > 0) {
    text += fmt::format("uncompared   {} replicas\n", report.uncompared_replica_count);
  }
  if (report.unanswered_replica_count > 0) {
    text += fmt::format("unanswered   {} replicas\n", report.unanswered_replica_count);
  }
  text += describe_counts("pending", report.pending_counts) + describe_counts("violations", report.violation_counts);
  for (const std::string& example : report.violation_examples) text += example + "\n";
  return text;
}

}  // namespace hlfs
