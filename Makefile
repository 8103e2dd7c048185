# Shortcuts over CMake for Debian 12. Each installs the packages that it lacks, with sudo if needed.
#
#   make            the command, the library, tidemark-flood, the examples and the benchmarks
#   make demo       floods a real coast on 4 local nodes
#   make package    writes the Debian packages to out/
#   make tarball    writes the portable tarball to out/, with micromamba;
#                   `make flood-tarball` writes that of tidemark-flood
#   make test       builds everything and runs the tests of SUITES; see docs/design/testing.md
#   make check      lints the changed files, and runs the quick tests; it needs root
#   make test-findings  runs the fixed findings, or those in FINDINGS; it needs root
#   make test-contract  runs the rows of the restart contract; it needs root
#   make test-recorded  checks the records of jobs under random faults; it needs root
#   make test-tarball  checks the tarball on glibc 2.28 and the system calls of Linux 4.18
#   make test-glibc    runs the tests of automatic restart on glibc 2.41
#   make lint       checks format and style; `make format` corrects the format
#   make sanitize   runs the tests that can run under sanitizers
#   make fuzz       runs libFuzzer on each decoder for FUZZ_SECONDS
#
# INSTALL_PACKAGES=true skips the installation of packages.

BUILD_DIRECTORY ?= build
OUTPUT_DIRECTORY ?= out
INSTALL_PACKAGES ?= cmake/install-packages.sh
# A compiler needs up to 1 GiB, and CI runs three builds at once.
JOBS ?= $(shell awk -v cores=$$(nproc) \
  '/^MemTotal/ { n = int($$2 / 3 / 2^20); print (n < 1 ? 1 : n < cores ? n : cores) }' /proc/meminfo)
# A test that keeps several cores busy occupies several of these jobs.
TEST_JOBS ?= $(shell nproc)
SUITES ?= default
# Options of tests/runner/run_tests.py, such as --failed or --match=REGEX.
TEST_OPTIONS ?=
# `make check` lints the files that have changed since the branch left this one.
BASE_BRANCH ?= main

BUILD_PACKAGES := g++ gcc-12-plugin-dev ccache cmake ninja-build pkgconf \
  libasio-dev libbenchmark-dev libcairo2-dev \
  libcapstone-dev libcereal-dev libcli11-dev libcurl4-openssl-dev libfmt-dev libgdal-dev libhwy-dev \
  liblz4-dev libjemalloc-dev libspdlog-dev libssl-dev libxxhash-dev nlohmann-json3-dev python3-pip python3-setuptools \
  libprotobuf-c-dev protobuf-c-compiler protobuf-compiler python3-wheel valgrind
DEMO_PACKAGES := ferret-datasets fonts-dejavu-core
PACKAGING_PACKAGES := dpkg-dev file
TEST_PACKAGES := $(PACKAGING_PACKAGES) clang etcd-client etcd-server fonts-dejavu-core gfortran \
  iproute2 libomp-dev \
  libgmock-dev libgtest-dev libhdf5-dev libnetcdf-dev libopenmpi-dev librapidcheck-dev nftables \
  openmpi-bin openssh-client openssh-server openssl procps python3 python3-h5py python3-netcdf4 \
  python3-numpy python3-venv
FINDING_PACKAGES := bindfs btrfs-progs cpio e2fsprogs flang-22 fuse3 gdal-bin gdb git libc6-i386 munge \
  netcdf-bin python3-fusepy python3-psutil python3-scipy python3-tqdm qemu-system-x86 rsync \
  slurm-client slurmctld slurmd xz-utils
CONTRACT_PACKAGES := bindfs fuse3 libnetcdff-dev numactl time
LINT_PACKAGES := clang-format clang-tidy-22 clang-tools-14 flake8 git mypy
FUZZ_PACKAGES := clang libclang-rt-dev
FUZZ_SECONDS ?= 180
# A finding runs up to 8 nodes, which mostly wait.
FINDING_JOBS ?= $(shell echo $$(( ($$(nproc) + 2) / 3 )))
RECORDED_PROFILES ?= default second+checkpoints storm late three network replay memory strips exclusive
RECORDED_SEED ?= 1
RECORDED_ROUNDS ?= 1

# The modules that decode input, manage memory or share data between threads, and whole nodes.
# `membership etcd` can run under ThreadSanitizer too, at the cost of a third build of the command.
ASAN_MODULES ?= common diff transport membership worker cli etcd snapshot system fuzz node memory \
  api interpose
TSAN_MODULES ?= transport

COMMA := ,
# ccache needs this sloppiness for precompiled headers. Its depend mode saves a run of the preprocessor.
COMPILER_LAUNCHER ?= env;CCACHE_DEPEND=1;CCACHE_SLOPPINESS=pch_defines,time_macros;ccache
CONFIGURE = cmake -S . -G Ninja --log-level=WARNING \
  -DCMAKE_CXX_COMPILER_LAUNCHER='$(COMPILER_LAUNCHER)' $(CMAKE_OPTIONS)
# Debian's default version, 14, also analyzes the system headers, and takes twice as long.
CLANG_TIDY ?= clang-tidy-22 --quiet
list_files = $(wildcard $(shell git ls-files --cached --others --exclude-standard -- $(1)))
LINT_FILES ?= $(call list_files,'*.c' '*.cpp' '*.h' '*.hpp' '*.py')
CHANGED_FILES = $(wildcard $(shell git diff --name-only --merge-base $(BASE_BRANCH); \
  git ls-files --others --exclude-standard))
C_FILES = $(filter %.c %.cpp %.h %.hpp,$(LINT_FILES))
# clang-tidy checks a header through the source of the same name.
TIDY_SOURCES = $(sort $(filter %.c %.cpp,$(C_FILES)) \
  $(wildcard $(patsubst %.h,%.cpp,$(filter %.h,$(C_FILES)))))
# The oldest supported Clang must accept the product, and what `make fuzz` builds.
CLANG_SOURCES = $(filter %.c %.cpp,$(filter-out tests/%,$(C_FILES)) \
  $(filter tests/fuzz/% tests/support/%,$(C_FILES)))
PYTHON_FILES = $(filter %.py,$(LINT_FILES))
PYTHON_SOURCES = $(filter-out tests/%,$(PYTHON_FILES))

.PHONY: all demo package tarball flood-tarball install-check-packages configure-tests build-tests \
  provide-glibc provide-findings provide-contract test check test-findings test-contract \
  test-recorded test-tarball test-glibc lint format build-asan build-tsan sanitize sanitize-address \
  sanitize-simulator sanitize-thread fuzz clean
.NOTPARALLEL:

all:
	@$(INSTALL_PACKAGES) $(BUILD_PACKAGES)
	$(CONFIGURE) -B $(BUILD_DIRECTORY) -DTIDEMARK_BUILD_TESTS=OFF -DTIDEMARK_BUILD_WHEEL=ON
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS)

demo:
	@$(INSTALL_PACKAGES) $(BUILD_PACKAGES) $(DEMO_PACKAGES)
	$(CONFIGURE) -B $(BUILD_DIRECTORY) -DTIDEMARK_BUILD_TESTS=OFF
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS) --target tidemark_cli tidemark-flood
	$(BUILD_DIRECTORY)/bin/tidemark run --nodes 4 --workers 4 -- \
	  $(BUILD_DIRECTORY)/bin/tidemark-flood /usr/share/ferret-vis/data/etopo5.cdf \
	  --window 85.5,19.5,93.5,25 --refine 2 --depth-limit 50 --hours 16 --surge 3 \
	  --wind-speed 35 --title "Bay of Bengal" --compare-serial \
	  --output-directory $(OUTPUT_DIRECTORY)

package: all
	@$(INSTALL_PACKAGES) $(PACKAGING_PACKAGES)
	cpack --config $(BUILD_DIRECTORY)/CPackConfig.cmake -B $(OUTPUT_DIRECTORY)

build_tarball = CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) packaging/tarball/build.sh $(1) \
  $(BUILD_DIRECTORY)-tarball $(OUTPUT_DIRECTORY)

tarball:
	$(call build_tarball,runtime)

flood-tarball:
	$(call build_tarball,flood)

install-check-packages:
	@$(INSTALL_PACKAGES) $(sort $(BUILD_PACKAGES) $(TEST_PACKAGES) $(LINT_PACKAGES) \
	  $(FINDING_PACKAGES) $(CONTRACT_PACKAGES))

configure-tests:
	@$(INSTALL_PACKAGES) $(BUILD_PACKAGES) $(TEST_PACKAGES)
	$(CONFIGURE) -B $(BUILD_DIRECTORY) -DTIDEMARK_BUILD_TESTS=ON -DTIDEMARK_BUILD_WHEEL=ON

build-tests: configure-tests
	cmake --build $(BUILD_DIRECTORY) -j $(JOBS)

provide-glibc:
	tests/support/provide_glibc.sh $(BUILD_DIRECTORY)/glibc

provide-findings: provide-glibc
	@$(INSTALL_PACKAGES) $(FINDING_PACKAGES)
	tests/support/provide_openblas.sh $(BUILD_DIRECTORY)/openblas
	tests/support/provide_guest.sh $(BUILD_DIRECTORY)/guest

provide-contract:
	@$(INSTALL_PACKAGES) $(CONTRACT_PACKAGES)

# The prerequisites of each suite in tests/runner/suites.py.
default_GOALS := build-tests
unit_GOALS := build-tests
glibc_GOALS := build-tests provide-glibc
tarball_GOALS := build-tests tarball
asan_GOALS := build-asan
asan_simulator_GOALS := build-asan
tsan_GOALS := build-tsan
findings_GOALS := build-tests provide-findings
quick_findings_GOALS := $(findings_GOALS)
contract_GOALS := build-tests provide-contract

# $(1): suites.
run_suites = python3 -B tests/runner/run_tests.py --build-directory $(BUILD_DIRECTORY) \
  --output-directory $(OUTPUT_DIRECTORY) --jobs $(TEST_JOBS) --asan-modules '$(ASAN_MODULES)' \
  --tsan-modules '$(TSAN_MODULES)' --queue-name $@ $(TEST_OPTIONS) $(1)

test: $(foreach suite,$(SUITES),$($(suite)_GOALS))
	$(call run_suites,$(SUITES))

check: LINT_FILES = $(CHANGED_FILES)
check: $(unit_GOALS) $(quick_findings_GOALS) lint
	$(call run_suites,unit quick_findings)

test-glibc: $(glibc_GOALS)
	$(call run_suites,glibc)

test-tarball: $(tarball_GOALS)
	$(call run_suites,tarball)

test-contract: $(contract_GOALS)
	$(call run_suites,contract)

test-findings: $(findings_GOALS)
	GLIBC_DIRECTORY=$$(tests/support/provide_glibc.sh $(BUILD_DIRECTORY)/glibc) \
	  GUEST_PACKAGE_DIRECTORY=$$(tests/support/provide_guest.sh $(BUILD_DIRECTORY)/guest) \
	  python3 -B tests/findings/run_findings.py --build-directory $(BUILD_DIRECTORY) \
	  --library-directory "$$(tests/support/provide_openblas.sh $(BUILD_DIRECTORY)/openblas)" \
	  --jobs $(FINDING_JOBS) $(FINDINGS)

test-recorded: build-tests
	PATH="$(abspath $(BUILD_DIRECTORY))/bin:$$PATH" ROUND_COUNT=$(RECORDED_ROUNDS) \
	  tests/recorded_workload/campaign.sh $(BUILD_DIRECTORY)/bin/recorded_workload \
	  $(BUILD_DIRECTORY)/recorded $(RECORDED_SEED) $(RECORDED_PROFILES)

# Clang cannot read GCC's precompiled headers, which would also hide a missing include.
lint:
	@$(INSTALL_PACKAGES) $(BUILD_PACKAGES) $(TEST_PACKAGES) $(LINT_PACKAGES)
	@git rev-parse --is-inside-work-tree >/dev/null
	$(CONFIGURE) -B $(BUILD_DIRECTORY)-lint -DCMAKE_DISABLE_PRECOMPILE_HEADERS=ON
	@echo clang-format; echo $(C_FILES) | xargs -r -n 16 -P $(JOBS) clang-format --dry-run --Werror
	@echo flake8; echo $(PYTHON_FILES) | xargs -r flake8
	@echo mypy; echo $(PYTHON_SOURCES) | xargs -r mypy
	@echo clang-tidy; echo $(TIDY_SOURCES) | xargs -r -n 1 -P $(JOBS) sh -c \
	  'output=$$($(CLANG_TIDY) -p $(BUILD_DIRECTORY)-lint "$$0" 2>&1) || { echo "$$output"; exit 1; }'
	@echo clang-check; echo $(CLANG_SOURCES) | xargs -r -n 4 -P $(JOBS) \
	  clang-check-14 --extra-arg=-w -p $(BUILD_DIRECTORY)-lint

format:
	@$(INSTALL_PACKAGES) $(LINT_PACKAGES)
	@clang-format -i $(C_FILES)

# $(1): name, $(2): value of -fsanitize=, $(3): modules.
# xxHash's forced inlining does not compile with -Og.
define build_with_sanitizer
@$(INSTALL_PACKAGES) $(BUILD_PACKAGES) $(TEST_PACKAGES)
$(CONFIGURE) -B $(BUILD_DIRECTORY)-$(1) -DTIDEMARK_SANITIZERS=$(2) -DCMAKE_BUILD_TYPE=None \
  -DCMAKE_CXX_FLAGS='-Og -g1 -D_GLIBCXX_ASSERTIONS -DXXH_NO_INLINE_HINTS' -DTIDEMARK_WITH_GDAL=OFF
cmake --build $(BUILD_DIRECTORY)-$(1) -j $(JOBS) --target $(addsuffix _tests,$(3))
endef

build-asan:
	$(call build_with_sanitizer,asan,address$(COMMA)undefined,protocol $(ASAN_MODULES))

build-tsan:
	$(call build_with_sanitizer,tsan,thread,$(TSAN_MODULES))

sanitize: build-asan build-tsan
	$(call run_suites,asan asan_simulator tsan)

sanitize-address: build-asan
	$(call run_suites,asan)

sanitize-simulator: build-asan
	$(call run_suites,asan_simulator)

sanitize-thread: build-tsan
	$(call run_suites,tsan)

# The corpora, logs and failing inputs remain in $(BUILD_DIRECTORY)-fuzz/bin. The test harness
# depends on a C program that the fuzzer never runs, and that lacks the sanitizer's C++ runtime.
fuzz:
	@$(INSTALL_PACKAGES) $(BUILD_PACKAGES) $(TEST_PACKAGES) $(FUZZ_PACKAGES)
	CC=clang CXX=clang++ $(CONFIGURE) -B $(BUILD_DIRECTORY)-fuzz -DCMAKE_BUILD_TYPE=None \
	  -DTIDEMARK_SANITIZERS=address,undefined,fuzzer-no-link -DTIDEMARK_WITH_GDAL=OFF \
	  -DCMAKE_CXX_FLAGS='-O1 -g1 -D_GLIBCXX_ASSERTIONS' \
	  -DCMAKE_EXE_LINKER_FLAGS=-Wl,--allow-shlib-undefined
	cmake --build $(BUILD_DIRECTORY)-fuzz -j $(JOBS) --target tidemark-fuzz
	cd $(BUILD_DIRECTORY)-fuzz/bin && setarch --addr-no-randomize ./tidemark-fuzz | \
	  xargs -n 1 -P $(JOBS) sh -c 'TIDEMARK_FUZZ_TARGET=$$0 setarch --addr-no-randomize \
	    ./tidemark-fuzz $$0 -max_total_time=$(FUZZ_SECONDS) -timeout=20 -artifact_prefix=$$0- \
	    >$$0.log 2>&1 && echo "$$0: $$(tail -n 1 $$0.log)" || { tail -n 60 $$0.log; exit 1; }'

clean:
	rm -rf $(BUILD_DIRECTORY) $(addprefix $(BUILD_DIRECTORY)-,asan tsan fuzz lint tarball)
