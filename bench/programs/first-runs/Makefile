CARGO ?= cargo
OUT ?= target
CFLAGS = -O3 -Wall -Wextra
CXXFLAGS = -O3 -Wall -Wextra
EIGEN ?= /usr/include/eigen3

C_JOBS = call-rating click-sessions
CXX_JOBS = customer-dedup order-revenue seller-trust stock-ledger
RUST_JOBS = audience-reach basket-affinity fraud-rings trade-marks
JOBS = $(C_JOBS) $(CXX_JOBS) $(RUST_JOBS)

.PHONY: all $(JOBS)
all: $(JOBS)

OBJ = $(OUT)/obj/$@
THREADS = -pthread
call-rating customer-dedup order-revenue seller-trust: THREADS += -fopenmp
INCLUDES = -Icommon
seller-trust: INCLUDES += -isystem $(EIGEN)

sources = common/job.c $(wildcard $@/*.c $@/*.cpp)
objects = $(patsubst %,$(OBJ)/%.o,$(basename $(notdir $(1))))
compiler.c = $(CC) -std=gnu11 $(CFLAGS)
compiler.cpp = $(CXX) -std=c++17 $(CXXFLAGS)

# The blank line makes each compilation a recipe line of its own.
define compile
$(compiler$(suffix $(1))) $(THREADS) $(INCLUDES) -c $(1) -o $(call objects,$(1))

endef

$(C_JOBS): LINKER = $(CC) $(CFLAGS)
$(CXX_JOBS): LINKER = $(CXX) $(CXXFLAGS)
$(C_JOBS) $(CXX_JOBS):
	@mkdir -p $(OBJ)
	$(foreach source,$(sources),$(call compile,$(source)))
	$(LINKER) $(THREADS) $(LDFLAGS) $(call objects,$(sources)) -o $(OUT)/$@

$(RUST_JOBS):
	$(CARGO) install --quiet --locked --force --no-track --path $@ --target-dir $(OUT)/cargo/build --root $(OUT)/cargo
	mv -f $(OUT)/cargo/bin/$@ $(OUT)/$@
