#pragma once

// The archive that the workers read: /samples/STUDY/RUN/SAMPLE, each with one small file. The layout and the content
// are the same in every process. `sample_count` is the number of SAMPLE directories.

#include <cstddef>
#include <string>

#include "call_queue.h"
#include "distributions.h"

namespace hlfs::workflow {

size_t count_runs(size_t sample_count);
// Precedes the creation of the runs.
void add_study_creation(CallQueue& queue, const std::string& root, size_t sample_count);
void add_run_creation(CallQueue& queue, const std::string& root, size_t sample_count, size_t run_index);
// Checks the run's listing, and the attributes and the content of each file.
void add_run_verification(CallQueue& queue, const std::string& root, size_t sample_count, size_t run_index);
// Lists a sample's directory, calls stat on its file, and optionally reads that.
void add_sample_read(CallQueue& queue, const std::string& root, size_t sample_index, bool reads_content);

}  // namespace hlfs::workflow
