BUILD_DIRECTORY := build/release
CTEST := ctest --output-on-failure --no-tests=error --parallel $$(nproc)

.PHONY: build build-all build-sanitized clean configure current-fsspec demo fixture format installed-files lint package
.PHONY: test test-debian-kernel test-integration test-packages test-programs test-sanitized-programs

build: configure
	cmake --build $(BUILD_DIRECTORY) --target hlfs

test-packages:
	scripts/install-packages scripts/packages.txt scripts/test-packages.txt packaging/packages.txt

current-fsspec:
	scripts/install-fsspec

build-all: test-packages
	cmake --preset release -DBUILD_TESTING=ON
	cmake --build $(BUILD_DIRECTORY)

build-sanitized: test-packages
	cmake --preset sanitize
	cmake --build build/sanitize

configure:
	scripts/install-packages scripts/packages.txt
	test -f $(BUILD_DIRECTORY)/build.ninja || cmake --preset release -DBUILD_TESTING=OFF

demo: build
	benchmarks/run.py demo

# What `cmake --install build/release` installs.
installed-files: configure
	cmake --build $(BUILD_DIRECTORY) --target installed_files

package: installed-files
	scripts/install-packages packaging/packages.txt
	cd $(BUILD_DIRECTORY) && cpack

# Regenerates the data directories that the tests of the disk format read.
fixture: installed-files
	tests/harness/format_fixture.py

lint: build-all
	scripts/lint

# Lint and the tests of single programs keep every processor busy, so the integration tests start after them.
# They start after a failure too, so that one run shows all failures.
test: current-fsspec
	$(MAKE) --no-print-directory --keep-going --jobs 3 --output-sync lint test-programs test-sanitized-programs; \
	  status=$$?; tests/pool/run_pool.py --exclude-regex '^narrow_extended/' && exit $$status

# The unit tests, fuzzers and simulations.
test-programs: build-all
	$(CTEST) --test-dir $(BUILD_DIRECTORY) --exclude-regex '^debian_kernel'

test-sanitized-programs: build-sanitized
	scripts/run-sanitized $(CTEST) --test-dir build/sanitize \
	  --exclude-regex '^debian_kernel|^Large|^simulation_campaign|^simulated_growth|^FaultSimulationTest'

test-integration: build-all build-sanitized current-fsspec
	tests/pool/run_pool.py

test-debian-kernel: build-all
	$(CTEST) --test-dir $(BUILD_DIRECTORY) --parallel $$(((3 * $$(nproc) + 1) / 4)) --tests-regex '^debian_kernel'

format:
	find benchmarks src tests -name '*.cc' -o -name '*.h' | xargs clang-format-19 -i

clean:
	rm -rf build
