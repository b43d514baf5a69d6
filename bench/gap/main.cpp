// Runs one unchanged kernel of the GAP suite as a job: sized by --mb, and with a digest that is the same on every run.
#define main suites_main
#include KERNEL_FILE
#undef main

#include <cstring>
#include <omp.h>
#include <unistd.h>

#include "job.h"
#include "rng.h"

namespace {

#ifdef KERNEL_sssp
using JobBuilder = WeightedBuilder;
constexpr size_t PEAK_BYTES_PER_EDGE = 33;
#else
using JobBuilder = Builder;
constexpr size_t PEAK_BYTES_PER_EDGE = 17;
#endif

// Counting the triangles of a large Kronecker graph takes hours.
#ifdef KERNEL_tc
const char *const GENERATOR = "-u";
#else
const char *const GENERATOR = "-g";
#endif

constexpr size_t LEAST_DEGREE = 12;
[[gnu::unused]] constexpr int SEARCHES = 4;

template <typename Values, typename AsInteger> uint64_t digest_of(const Values &values, AsInteger as_integer) {
  uint64_t digest = 0;
#pragma omp parallel for reduction(+ : digest)
  for (size_t node = 0; node < values.size(); node++) digest += hash2(node, as_integer(values[node]));
  return digest;
}

template <typename AnyGraph> uint64_t run_kernel(const AnyGraph &graph, Rng rng) {
  uint64_t digest = 0;
  auto source = [&] {
    for (;;) {
      NodeID node = rng_below(&rng, graph.num_nodes());
      if (graph.out_degree(node)) return node;
    }
  };
  auto bits = [](float score) {
    uint32_t word;
    memcpy(&word, &score, sizeof word);
    return word;
  };
  (void)source, (void)bits;
#if defined(KERNEL_bfs)
  // Which parent wins is a race.
  for (int round = 0; round < SEARCHES; round++) digest += digest_of(DOBFS(graph, source()), [](NodeID parent) { return parent >= 0; });
#elif defined(KERNEL_sssp)
  for (int round = 0; round < SEARCHES; round++) digest += digest_of(DeltaStep(graph, source(), 2), [](WeightT distance) { return distance; });
#elif defined(KERNEL_bc)
  SourcePicker<AnyGraph> picker(graph, source());
  digest = digest_of(Brandes(graph, picker, 1), bits);
#elif defined(KERNEL_cc)
  digest = digest_of(Afforest(graph), [](NodeID label) { return label; });
#elif defined(KERNEL_pr_spmv)
  digest = digest_of(PageRankPull(graph, 10), bits);
#elif defined(KERNEL_tc)
  digest = Hybrid(graph);
#endif
  return digest;
}

}  // namespace

int main(int count, char **words) {
  Job job = job_start(count, words);
  omp_set_num_threads(job.threads);
  // The suite prints its own timings.
  FILE *result = fdopen(dup(STDOUT_FILENO), "w");
  dup2(STDERR_FILENO, STDOUT_FILENO);

  size_t edges = job.bytes / PEAK_BYTES_PER_EDGE, scale = 63 - __builtin_clzll(edges / LEAST_DEGREE);
  std::string options[] = {words[0], GENERATOR, std::to_string(scale), "-k", std::to_string(edges >> scale)};
  std::vector<char *> arguments;
  for (std::string &option : options) arguments.push_back(&option[0]);
  CLApp settings(arguments.size(), arguments.data(), KERNEL_FILE);
  optind = 1;
  if (!settings.ParseArgs()) return 2;

  auto graph = JobBuilder(settings).MakeGraph();
  phase_done("build");
  uint64_t digest = run_kernel(graph, rng_for(job.seed, 0, 0));
  phase_done("kernel");
  fprintf(result, "%ld nodes, %ld edges, digest %016lx\n", graph.num_nodes(), graph.num_edges(), digest);
}
