BUILD_DIRECTORY := build/release

.PHONY: build build-all configure demo fixture installed-files package lint test format clean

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
	tests/integration/format_fixture.py

lint: build-all
	scripts/lint

test: lint
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --parallel $$((($$(nproc) + 1) / 2))

format:
	find benchmarks src tests -name '*.cc' -o -name '*.h' | xargs clang-format-19 -i

clean:
	rm -rf build
