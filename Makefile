BUILD_DIRECTORY := build/release
TEST_JOB_COUNT := $$(((3 * $$(nproc) + 1) / 4))

.PHONY: build build-all configure demo fixture installed-files package lint test test-debian-kernel test-sanitizers format clean

build: configure
	cmake --build $(BUILD_DIRECTORY) --target hlfs

build-all:
	scripts/install-packages scripts/packages.txt scripts/test-packages.txt packaging/packages.txt
	cmake --preset release -DBUILD_TESTING=ON
	cmake --build $(BUILD_DIRECTORY)

configure:
	scripts/install-packages scripts/packages.txt
	test -f $(BUILD_DIRECTORY)/build.ninja || cmake --preset release -DBUILD_TESTING=OFF

demo: build
	benchmarks/demo.py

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

test: lint test-sanitizers
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --parallel $(TEST_JOB_COUNT) --exclude-regex '^debian_kernel'

test-debian-kernel: build-all
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --parallel $(TEST_JOB_COUNT) --tests-regex '^debian_kernel'

test-sanitizers: build-all
	cmake --preset sanitize
	cmake --build build/sanitize
	scripts/test-sanitizers --parallel $$(nproc) --label-exclude integration \
	  --exclude-regex '^Large|^simulation_campaign|^simulated_growth|^FaultSimulationTest'
	scripts/test-sanitizers --parallel $(TEST_JOB_COUNT) \
	  --tests-regex '^integration.test_(mount_|file_commands|history|operator_commands)' \
	  --exclude-regex 'pipelines|stopped_clocks|file_commands_races'

format:
	find benchmarks src tests -name '*.cc' -o -name '*.h' | xargs clang-format-19 -i

clean:
	rm -rf build
