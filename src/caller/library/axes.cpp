// Chooses how a reduction along axes runs, and runs it.
#include <absl/cleanup/cleanup.h>

#include "caller/library/axis_plans.hpp"
#include "caller/library/crew.hpp"
#include "caller/library/deferral.hpp"
#include "caller/library/launches.hpp"
#include "caller/library/runtime.hpp"
#include "caller/library/steps.hpp"
#include "tarn/temporary.hpp"
#include "worker/execute/thread_scheduler.hpp"

namespace tarn::detail {
namespace {

using layout::divide_up;
using library::blocks_along;

constexpr Index kSlicesPerNode = 64;  // Enough for its threads, and to hide their waits.

// Of all merged bundles, which pass through the caller.
constexpr double kFewBundleBytes = 1 << 20;
constexpr double kMostBundleBytes = 16 << 20;

AxisPlan plan_axes(const AnyDomain& domain, std::span<const int> reduced, Slot into,
                   const AnyDomain& results) {
  AxisPlan plan{.extents = domain.extents, .into = into};
  for (int axis = 0; axis < domain.rank; ++axis)
    plan.is_kept.at(kMaxRank - domain.rank + axis) = std::ranges::count(reduced, axis) == 0;
  const auto kept = std::ranges::count(plan.is_kept, true);
  const Point4 extents = plan.result_of(domain.extents);
  if (kept != results.rank ||
      !std::equal(extents.end() - kept, extents.end(), results.extents.end() - kept))
    throw Error(
        "reduce along axes needs different axes from 0 up to the domain's rank, and a result whose "
        "extents are those of the other axes");
  return plan;
}

std::vector<std::byte> state_of(const AxisPlan& plan, const std::vector<std::byte>& rest) {
  std::vector<std::byte> state = packed(plan);
  std::ranges::copy(rest, std::back_inserter(state));
  return state;
}

// Bundles pay if each stands for more than its own size in values, and all are a small part of a
// node's data. That is counted in doubles, as the body may read anything.
bool choose_bundles(AxisPlan& plan, std::size_t bundle_size, Index shares) {
  plan.parts = divide_up(library::strips_under(plan, {}).size(), library::strips_in_bundle(plan));
  const auto bytes = static_cast<double>(plan.parts * bundle_size);
  const double merged = bytes * static_cast<double>(blocks_along(plan, true).size());
  const auto doubles = [](const Point4& extents) {
    return static_cast<double>(Lattice{.count = extents}.size()) * sizeof(double);
  };
  return bundle_size > 0 && blocks_along(plan, false).size() > 1 && bytes <= doubles(plan.block) &&
         merged <= std::clamp(doubles(plan.extents) / static_cast<double>(4 * shares),
                              kFewBundleBytes, kMostBundleBytes);
}

void choose_slices(AxisPlan& plan, Index shares) {
  const Index columns = blocks_along(plan, true).size();
  plan.parts =
      std::min(divide_up(kSlicesPerNode * shares, columns), library::strips_under(plan, {}).size());
  plan.homes = std::min(divide_up(shares, columns), plan.parts);
}

Status write_bundles(loops::OpenStep& step, const loops::KnownArray& into, const AxisPlan& plan,
                     const AxisKernels& kernels, const std::vector<std::byte>& bundles) {
  std::vector<std::byte> values(into.layout.size() * into.element_size);
  const std::size_t size = kernels.bundles.value_size;
  for (std::size_t at = 0; at + size <= bundles.size(); at += size) {
    std::array<Bits, kStripResults> answers{};
    const Bits* next = answers.data();
    for (const Lattice& strip : plan.bundle(kernels.finish(&bundles[at], answers))) {
      const Index first = into.layout.position_of(plan.result_of(strip.first));
      for (Index w = 0; w < plan.width_of(strip); ++w)
        into.store(values.data(), first + w, *next++);
    }
  }
  return step.put(into, {.extents = into.spec.layout.extents}, values);
}

// One reduction, and the ways to run it. One that throws has written nothing.
struct Ways {
  std::string what;
  loops::Program& program;
  const AxisKernels& kernels;
  AxisPlan plan;
  const std::vector<std::byte>& rest;
  Result<catalog::LayoutSpec> indices;  // Of a loop over the domain.
  bool has_run_serially = false;        // Then no other way may follow.

  bool must_be_serial() const {
    return Lattice{.count = plan.extents}.size() > 0 &&
           program.serial_kernels.has(worker::address_of(kernels.serial));
  }

  loops::Operation loop(const catalog::LayoutSpec& spec, const Kernel& kernel) const {
    loops::Operation operation = library::loop_over(spec, kernel, state_of(plan, rest));
    if (&kernel != &kernels.serial) {
      operation.serial_substitute = worker::address_of(kernels.serial);
    } else {
      // It keeps its totals in its own state, which no segment's fingerprint covers.
      program.serial_kernels.rule_out(operation.job.kernel, loops::SerialWay::kInSegments);
    }
    return operation;
  }

  loops::Operation serial() const { return loop(library::checked(what, indices), kernels.serial); }

  void run(const loops::Operation& operation, const library::Sequel& sequel = {}) {
    const layout::Layout iterations(std::get<loops::Operation::Loop>(operation.kind).layout);
    if (iterations.size() > 0)
      library::run(what, program, {},
                   {operation, sequel, [this] { return serial(); }, &has_run_serially});
  }

  // A loop with a block for each of the domain's, on the same node.
  loops::Operation beside(catalog::LayoutSpec spec, Index parts, const Kernel& kernel) const {
    spec.block = {1, 1, 1, parts};
    for (int a = 0; a < kMaxRank; ++a)
      spec.extents[a] = divide_up(plan.extents[a], plan.block[a]) * spec.block[a];
    return loop(spec, kernel);
  }

  // An array that grows has a block for each day. If those don't stay in memory, every strip would
  // read them all again.
  bool needs_copy(Index shares) const {
    constexpr Index kManyDays = 64;
    const auto memory = static_cast<Index>(program.connection->worker_memory_bytes());
    const Index days = blocks_along(plan, false).size();
    if (kernels.copy.run_row == nullptr || plan.copy.slot != kNoSlot || memory == 0 ||
        days < kManyDays || days < plan.line_of({}).size())
      return false;
    const Index stack = days * Lattice{.count = plan.block}.size() * size_of(kernels.value_type);
    return stack * divide_up(blocks_along(plan, true).size(), shares) > memory / 4;
  }

  void by_copy(const catalog::LayoutSpec& spec) {
    const absl::Cleanup forget = [&] { plan.copy = {}; };
    plan.block = spec.block;
    plan.copy = temporary(kernels.value_type, {spec.rank, Distribution::block, plan.extents});
    run(beside(spec, 1, kernels.copy));
    if (!has_run_serially) by_blocks(library::array_in(program, plan.copy.slot)->spec.layout);
  }

  void by_blocks(const catalog::LayoutSpec& spec) {
    plan.block = spec.block;
    const bool bundles = choose_bundles(plan, kernels.bundles.value_size, spec.shares);
    if (!bundles && needs_copy(spec.shares)) return library::in_parts(what, [&] { by_copy(spec); });
    if (!bundles) choose_slices(plan, spec.shares);
    if (!bundles) return run(beside(spec, plan.parts, kernels.slices));
    const loops::Arrays::Pointer into = library::array_in(program, plan.into);
    run(beside(spec, plan.parts, kernels.bundles),
        [&](loops::OpenStep& step, const worker::Outcome& outcome) {
          return write_bundles(step, *into, plan, kernels, outcome.partials.at(0).bytes);
        });
  }

  // Throws the error of the lowest index at which the body fails, if there is one. If the body has
  // to run serially for that, it makes the reduction.
  void find_failure() {
    bool passed = false;
    loops::Operation search = loop(*indices, kernels.indices);
    search.conclude = [&](worker::Outcome& outcome) {
      passed = true;
      outcome.failure.emplace();  // So that nothing is saved.
    };
    try {
      run(search);
    } catch (const Error&) {
      if (has_run_serially || (!passed && !must_be_serial())) throw;
    }
  }
};

// Gives the error that it throws, unless another way would do no better.
std::exception_ptr attempt(const Ways& ways, absl::FunctionRef<void()> way) {
  try {
    way();
    return nullptr;
  } catch (const OutcomeUnknown&) {
    throw;
  } catch (const Conflict&) {
    throw;
  } catch (const library::NoMajority&) {
    throw;
  } catch (const Error&) {
    if (ways.has_run_serially) throw;
    return std::current_exception();
  }
}

// The program never hears of its error, as the next way has the last word.
bool try_by_blocks(Ways& ways) {
  const library::Crew::StepLock turn;
  loops::OpenStep* const step = library::open_step();
  blocks::BlockSets dependencies = step != nullptr ? step->dependencies() : blocks::BlockSets{};
  if (!attempt(ways, [&] { ways.by_blocks(*ways.indices); })) return true;
  if (step != nullptr) step->restore_dependencies(std::move(dependencies));
  return false;
}

void run_best_way(Ways& ways, const AnyDomain& results) {
  const Result<catalog::LayoutSpec>& spec = ways.indices;
  const bool has_indices = spec.ok() && Lattice{.count = ways.plan.extents}.size() > 0;
  if (has_indices && spec->distribution != Distribution::cyclic && !ways.must_be_serial() &&
      try_by_blocks(ways))
    return;
  if (!ways.must_be_serial()) {
    const auto by_results = library::checked(ways.what, loops::layout_for(ways.program, results));
    const auto error =
        attempt(ways, [&] { ways.run(ways.loop(by_results, ways.kernels.results)); });
    if (!error) return;
    if (has_indices && !ways.must_be_serial()) ways.find_failure();
    if (ways.has_run_serially) return;
    if (!ways.must_be_serial()) std::rethrow_exception(error);
  }
  ways.run(ways.serial());
}

}  // namespace

void run_along(SourceLine source, const AxisKernels& kernels, const AnyDomain& domain,
               std::span<const int> reduced, Slot into, const AnyDomain& results,
               const std::vector<std::byte>& packed) {
  const std::string what = fmt::format("reduce at {}:{}", source.file, source.line);
  loops::Program& program = library::program(what);
  library::finish_saves_unless_in_step();
  Ways ways{what,    program,
            kernels, plan_axes(domain, reduced, into, results),
            packed,  loops::layout_for(program, domain)};
  library::Deferral* const deferral = library::Deferral::open();
  if (deferral == nullptr) {
    library::await_deferred();
    return run_best_way(ways, results);
  }
  deferral->add_loop({.run =
                          [=, &kernels, axes = std::vector(reduced.begin(), reduced.end())] {
                            run_along(source, kernels, domain, axes, into, results, packed);
                          },
                      .kernel = worker::address_of(kernels.serial),
                      .bytes = packed.size()});
}

void expect_no_writes() {
  worker::ThreadScheduler& thread = worker::ThreadScheduler::current();
  if (!thread.writes().has_written()) return;
  constexpr const char* kWhy =
      "it reduces along axes, and its body writes an array. To keep it parallel, make those writes "
      "in a forall of their own";
  thread.launch().ask_for_serial(kWhy);
  throw Error(kWhy);
}

}  // namespace tarn::detail
