// docs/internals/benchmarks.md describes the workloads.
#pragma once

#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "bench/worker.h"

namespace hlfs::bench {

std::vector<std::string> list_workload_names();
// The generator's options must name one of these workloads.
std::unique_ptr<Worker> create_worker(Generator& generator, uint32_t index);

std::unique_ptr<Worker> create_pipeline_worker(Generator& generator, uint32_t index);
std::unique_ptr<Worker> create_large_directory_worker(Generator& generator, uint32_t index);

}  // namespace hlfs::bench
