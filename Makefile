BUILD_DIRECTORY := build/release

.PHONY: build build-all configure demo lint test format clean

build: configure
	cmake --build $(BUILD_DIRECTORY) --target hlfs

build-all: configure
	cmake --build $(BUILD_DIRECTORY)

configure:
	scripts/install-packages scripts/packages.txt
	test -f $(BUILD_DIRECTORY)/build.ninja || cmake --preset release

demo: build
	benchmarks/demo.py

lint: build-all
	scripts/lint

test: lint
	scripts/install-packages scripts/test-packages.txt
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --parallel $$((($$(nproc) + 1) / 2))

format:
	find src tests -name '*.cc' -o -name '*.h' | xargs clang-format-19 -i

clean:
	rm -rf build
