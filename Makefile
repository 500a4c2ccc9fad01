# PRESET selects a preset of CMakePresets.json: release, asan or tsan.
PRESET ?= release
BUILD_DIRECTORY := $(if $(filter release,$(PRESET)),build,build-$(PRESET))
# The interpreter that Debian's python3-* packages are installed for.
PYTHON ?= /usr/bin/python3
# A multi-process test keeps several cores busy.
TEST_JOBS ?= $(shell echo $$(( ($$(nproc) + 3) / 4 )))

.PHONY: build build-all demo package releases test lint clean dependencies

build: $(BUILD_DIRECTORY)/build.ninja
	cmake --build $(BUILD_DIRECTORY) --target trafmat

build-all: $(BUILD_DIRECTORY)/build.ninja
	cmake --build $(BUILD_DIRECTORY)

demo: build
	scripts/demo.sh

test: export TSAN_OPTIONS += suppressions='$(CURDIR)/tests/tsan_suppressions.txt'
test: export UBSAN_OPTIONS += print_stacktrace=1
test: build-all build/scipy
	@scripts/install-packages.sh scripts/test-packages.txt
	ctest --test-dir $(BUILD_DIRECTORY) --output-on-failure --parallel $(TEST_JOBS)
	TRAFMAT_BINARY=$(CURDIR)/$(BUILD_DIRECTORY)/trafmat $(PYTHON) -m pytest --numprocesses $(TEST_JOBS)

releases:
	scripts/build-releases.sh

lint: build-all
	scripts/lint.sh

package: build
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B dist

clean:
	rm -rf build build-asan build-tsan build-fuzz dist

dependencies:
	@scripts/install-packages.sh scripts/build-packages.txt

$(BUILD_DIRECTORY)/build.ninja: | dependencies
	cmake --preset $(PRESET)

# Unpacked, not installed: python3-scipy depends on libboost-dev, which conflicts with Boost 1.81.
build/scipy: | dependencies
	mkdir -p $@.partial
	cd $@.partial && apt-get download python3-scipy && dpkg --extract *.deb . && rm *.deb
	mv $@.partial $@
