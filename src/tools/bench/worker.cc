#include "bench/worker.h"

#include <algorithm>
#include <map>

namespace hlfs::bench {

Worker::Worker(Generator& generator, uint32_t index)
    : generator_(generator),
      shared_(generator.get_shared()),
      options_(shared_.options),
      index_(index),
      home_path_(fmt::format("{}/project{}/sample{}", options_.prefix, index % SharedState::kProjectCount, index)),
      random_(options_.seed, index + 1),
      writer_selector_(random_.generate_integer()),
      operation_limit_(options_.operation_limit == 0 ? UINT64_MAX : get_share_of(options_.operation_limit)) {}

Task<> Worker::create_shared_files() {
  co_await create_directory(options_.prefix + "/shared");
  for (size_t index = 0; index < SharedState::kProjectCount; ++index) {
    co_await create_directory(fmt::format("{}/project{}", options_.prefix, index));
  }
  for (size_t index = 0; index < get_reference_count(); ++index) {
    Reference& reference = shared_.references[index];
    reference.file = describe_file(fmt::format("{}/shared/reference{}.fa", options_.prefix, index),
                                   options_.reference_size, random_);
    reference.file.link_counters = &reference.counters;
    co_await create_file(reference.file);
  }
}

Task<> Worker::run() {
  is_finished_ = !co_await create_directory(home_path_);
  if (!is_finished_) co_await set_up();
  skipped_operation_count_ = random_.generate_below(get_cycle_length());
  while (!is_stopped()) co_await run_iteration();
  co_await generator_.wait_for_start();
  count_unissued_operations();
}

// ---- Scheduling ----

Duration Worker::get_next_scheduled_offset() const {
  return get_scheduled_offset(options_, issued_count_ * options_.worker_count + index_);
}

bool Worker::is_stopped() {
  if (is_finished_) return true;
  if (generator_.get_phase() != Phase::kMeasurement) return false;
  if (issued_count_ >= operation_limit_) return true;
  const Duration end_offset = generator_.get_end_offset();
  if (options_.rate == 0) return generator_.get_elapsed_time() >= end_offset;
  return get_next_scheduled_offset() >= end_offset ||
         generator_.get_elapsed_time() >= end_offset + options_.drain_timeout;
}

void Worker::count_unissued_operations() {
  if (options_.rate == 0 || is_finished_) return;
  for (; issued_count_ < operation_limit_ && get_next_scheduled_offset() < generator_.get_end_offset();
       ++issued_count_) {
    generator_.record_unissued_operation(get_next_scheduled_offset());
  }
}

Task<> Worker::begin_operation(Operation operation, uint64_t byte_count) {
  operation_ = operation;
  byte_count_ = byte_count;
  scheduled_offset_.reset();
  if (generator_.get_phase() == Phase::kSetup && skipped_operation_count_-- == 0) co_await generator_.wait_for_start();
  if (generator_.get_phase() != Phase::kMeasurement) {
    setup_permit_ = co_await generator_.get_setup_permits().acquire(1 + byte_count / kDataTransferBytes);
    co_return;
  }
  while (!is_stopped()) {
    const Duration now = generator_.get_elapsed_time();
    const Duration offset = options_.rate == 0 ? now : get_next_scheduled_offset();
    if (offset <= now) {
      scheduled_offset_ = offset;
      ++issued_count_;
      co_return;
    }
    co_await sleep_for(generator_.get_runtime(), std::min<Duration>(offset - now, 1s));
  }
}

bool Worker::finish_operation(const std::string& path, const Error* error) {
  setup_permit_ = {};
  if (scheduled_offset_) generator_.record_operation(operation_, byte_count_, *scheduled_offset_, error == nullptr);
  if (error == nullptr) return true;
  const std::string kind = fmt::format("{}:{}", kOperationNames[operation_], get_error_name(error->code));
  const std::string detail = fmt::format("{}: {}", path, describe_error(*error));
  generator_.record_error(kind, detail);
  // Every operation has only acknowledged names as its preconditions.
  constexpr std::array kContradictions = {ErrorCode::kNotFound, ErrorCode::kFileDeleted,  ErrorCode::kExists,
                                          ErrorCode::kNotEmpty, ErrorCode::kNotDirectory, ErrorCode::kIsDirectory};
  if (std::ranges::count(kContradictions, error->code) > 0) generator_.record_wrong_answer(kind, detail);
  return false;
}

// ---- Expected state ----

uint64_t Worker::get_share_of(uint64_t total) const {
  return total / options_.worker_count + (index_ < total % options_.worker_count ? 1 : 0);
}

ExpectedFile Worker::describe_file(std::string path, SizeRange sizes, RandomSource& random) const {
  const auto size = static_cast<uint32_t>(sizes.minimum + random.generate_below(sizes.maximum - sizes.minimum + 1));
  return {std::move(path), static_cast<uint32_t>(random.generate_below(shared_.content_pool.size() - size)), size};
}

SizeRange Worker::select_new_file_sizes(RandomSource& random) const {
  return random.generate_fraction() < options_.large_share ? options_.large_size : options_.file_size;
}

void Worker::check_range(const char* kind, const std::string& path, int64_t actual, int64_t minimum, int64_t maximum) {
  if (actual >= minimum && actual <= maximum) return;
  generator_.record_wrong_answer(kind, fmt::format("{}: {}, expected {}..{}", path, actual, minimum, maximum));
}

// ---- Mutations ----

Task<bool> Worker::create_directory(std::string path) {
  co_await begin_operation(kMkdir);
  co_return finish_operation(path, co_await get_writer().create_directory(path));
}

Task<bool> Worker::create_file(ExpectedFile& file) {
  co_await begin_operation(kCreate, file.size);
  const Result<Attributes> result =
      co_await get_writer().create_file(file.path, shared_.content_pool.get_slice(file.content_offset, file.size));
  if (!finish_operation(file.path, result)) co_return false;
  file.file_id = get_file_id(*result);
  check_range("size", file.path, result->size(), file.size, file.size);
  co_return true;
}

Task<bool> Worker::rename_file(const std::string& source, const std::string& target) {
  co_await begin_operation(kRename);
  co_return finish_operation(source, co_await get_writer().rename(source, target));
}

Task<> Worker::link_reference(const Reference& reference, ExpectedDirectory& directory, std::string name) {
  ExpectedFile file = reference.file;
  file.path = fmt::format("{}/{}", directory.path, name);
  co_await begin_operation(kLink);
  ++file.link_counters->started_link_count;
  const Result<Attributes> result = co_await get_writer().link(reference.file.path, file.path);
  if (finish_operation(file.path, result)) {
    ++file.link_counters->completed_link_count;
    check_range("file_id", file.path, result->file_id(), file.file_id, file.file_id);
    directory.files.push_back(std::move(file));
  } else {
    directory.uncertain_paths.insert(file.path);
  }
}

Task<bool> Worker::unlink_file(const ExpectedFile& file) {
  co_await begin_operation(kUnlink);
  if (file.link_counters != nullptr) ++file.link_counters->started_unlink_count;
  const bool has_succeeded = finish_operation(file.path, co_await get_writer().unlink(file.path));
  if (has_succeeded && file.link_counters != nullptr) ++file.link_counters->completed_unlink_count;
  co_return has_succeeded;
}

Task<bool> Worker::remove_directory(std::string path) {
  co_await begin_operation(kRmdir);
  co_return finish_operation(path, co_await get_writer().remove_directory(path));
}

Task<bool> Worker::delete_directory(ExpectedDirectory& directory) {
  for (; !directory.files.empty(); directory.files.pop_back()) {
    if (is_stopped()) co_return false;
    if (!co_await unlink_file(directory.files.back())) directory.uncertain_paths.insert(directory.files.back().path);
  }
  // A directory that may still have entries is abandoned, so that one failure is reported once.
  if (directory.uncertain_paths.empty()) co_await remove_directory(directory.path);
  co_return true;
}

// ---- Queries ----

Task<> Worker::stat_file(const ExpectedFile& file) {
  static const LinkCounters kSingleName;
  const LinkCounters& counters = file.link_counters != nullptr ? *file.link_counters : kSingleName;
  co_await begin_operation(kStat);
  const int64_t earlier_link_count = counters.completed_link_count;
  const int64_t earlier_unlink_count = counters.completed_unlink_count;
  const Result<Attributes> result = co_await select_reader().get_attributes(file.path);
  if (!finish_operation(file.path, result)) co_return;
  check_range("file_id", file.path, result->file_id(), file.file_id, file.file_id);
  check_range("size", file.path, result->size(), file.size, file.size);
  check_range("link_count", file.path, result->link_count(),
              std::max<int64_t>(1, earlier_link_count - counters.started_unlink_count),
              counters.started_link_count - earlier_unlink_count);
}

Task<> Worker::stat_missing_file(std::string path) {
  co_await begin_operation(kStatMissing);
  const Result<Attributes> result = co_await select_reader().get_attributes(path);
  finish_operation(path, result || has_error(result, ErrorCode::kNotFound) ? nullptr : &result.error());
  if (result) generator_.record_wrong_answer("unexpected_name", path);
}

Task<> Worker::read_file(const ExpectedFile& file) {
  co_await begin_operation(kRead, file.size);
  const Result<Buffer> content = co_await select_reader().read_file(file.path);
  if (!finish_operation(file.path, content)) co_return;
  if (content->get_view() != shared_.content_pool.get_view().substr(file.content_offset, file.size)) {
    generator_.record_wrong_answer("content",
                                   fmt::format("{}: {} bytes, expected {}", file.path, content->size(), file.size));
  }
}

Task<> Worker::list_directory(const ExpectedDirectory& directory) {
  co_await begin_operation(kList);
  const auto entries = co_await select_reader().list_directory(directory.path);
  if (!finish_operation(directory.path, entries)) co_return;
  std::map<std::string_view, const ExpectedFile*> unlisted_files;
  for (const ExpectedFile& file : directory.files) {
    unlisted_files[std::string_view(file.path).substr(directory.path.size() + 1)] = &file;
  }
  for (const DirectoryEntry& entry : *entries) {
    if (const auto node = unlisted_files.extract(entry.name)) {
      check_range("file_id", node.mapped()->path, entry.file_id, node.mapped()->file_id, node.mapped()->file_id);
    } else if (const std::string path = directory.path + "/" + entry.name; !directory.uncertain_paths.contains(path)) {
      generator_.record_wrong_answer("list_unexpected", path);
    }
  }
  for (const auto& [name, file] : unlisted_files) generator_.record_wrong_answer("list_missing", file->path);
}

Task<> Worker::verify_file(const ExpectedFile& file) {
  co_await stat_file(file);
  if (file.size > 0) co_await read_file(file);
  generator_.add_to_counter(&BenchReport::verified_name_count);
}

Task<> Worker::verify_directory(const ExpectedDirectory& directory) {
  co_await list_directory(directory);
  for (const ExpectedFile& file : directory.files) co_await verify_file(file);
}

}  // namespace hlfs::bench
