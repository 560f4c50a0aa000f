#include "worker/survey.hpp"

#include "worker/run.hpp"

namespace tarn::worker {
namespace {

using Policy = placement::Policy::Kind;

constexpr Index kFewestIterations = 1024;  // For each thread.
constexpr Index kProbe = 16;
constexpr Index kFewestBlocks = 8;
constexpr double kMostNsToFirstRead = 2000;  // That part of a body is run twice.
// With more reads than this, it is cheaper for each worker to copy the whole array.
constexpr Index kBytesPerRead = 32;

// Every worker must reach the same plan, so it can't use what one of them has measured.
constexpr double kVisitNs = 70;
constexpr double kCallNs = 2000;
constexpr double kSampleNs = 30;
constexpr double kCopyNsPerByte = 0.3;  // At each end.
constexpr double kSampledShare = 0.03;  // Of the loop's time.
constexpr double kSamplesPerNode = 2048;

}  // namespace

bool Survey::note(Errand errand, BlockNumber block) {
  if (noted_++ == 0) errand_ = errand;
  is_spoilt_ |= errand != errand_;
  jumps_ += std::exchange(last_, block) != block ? 1 : 0;
  ++counts_[block];
  return !is_spoilt_;
}

// Takes `each` iterations of every source.
void Survey::run(std::vector<std::uint64_t> sources, Index each, bool consecutive) {
  Launch& launch = run_.launch();
  std::vector<RunVisits::Visitor> visitors;
  std::erase_if(sources, [&](std::uint64_t source) { return !launch.pieces()->whole(source); });
  for (std::size_t source = 0; source < sources.size(); ++source) {
    const Index size = launch.pieces()->whole(sources[source])->iterations.count;
    const Index count = std::min(each, size);
    // An odd step doesn't keep to one column of a block.
    const Index step = consecutive ? 1 : (size / count - 1) | 1;
    for (Index k = 0; k < count; ++k) visitors.push_back(RunVisits::Visitor::of(source, k * step));
  }
  noted_ = jumps_ = 0;
  counts_.clear();
  if (visitors.empty()) return;
  run_.run_sample(std::make_shared<Party>(
      launch.shared_from_this(),
      RunVisits{.sources = std::move(sources), .visitors = Buffer::adopt(std::move(visitors))},
      nullptr));
}

bool Survey::find_errand() {
  const Launch& launch = run_.launch();
  const Pieces* pieces = launch.pieces();
  if (pieces == nullptr || launch.sweeps() != nullptr || !pieces->first_source() ||
      pieces->size() < kFewestIterations * launch.host().threads)
    return false;
  // The second try is warm, and the quicker of the two was probably not interrupted.
  double least_ns = std::numeric_limits<double>::infinity();
  for (int attempt = 0; attempt < 3 && least_ns > kMostNsToFirstRead * kProbe; ++attempt) {
    const double started_ns = launch.age_ns();
    run({*pieces->first_source()}, kProbe, true);
    least_ns = std::min(least_ns, launch.age_ns() - started_ns);
    if (is_spoilt_ || jumps_ < 2 || 2 * jumps_ < noted_ || counts_.size() < 2) return false;
  }
  if (least_ns > kMostNsToFirstRead * kProbe) return false;

  const workspace::OpenArray& array = *launch.view(errand_.slot)->array;
  const placement::Policy& policy = launch.message().policy;
  if (policy.kind == Policy::kRandom)
    return launch.host().loop.now().time_since_epoch().count() / 1000 % 4 != 0;
  if (array.layout.block_count() < kFewestBlocks) return false;
  if (errand_.calls) return policy.kind == Policy::kAdaptive || policy.shipped > 0;
  return array.layout.size() * static_cast<Index>(array.element_size) >
         pieces->size() * kBytesPerRead;
}

placement::Plan Survey::plan() {
  Launch& launch = run_.launch();
  if (errand_.calls && launch.message().policy.kind != Policy::kAdaptive) return {};
  const Pieces& pieces = *launch.pieces();
  const std::vector<NodeId>& nodes = launch.message().nodes;
  const auto iterations = static_cast<double>(pieces.layout().size());
  const auto threads = static_cast<double>(nodes.size()) * launch.host().threads;
  const double visit_ns = errand_.calls ? kCallNs : kVisitNs;
  const double wanted = std::min(kSamplesPerNode * static_cast<double>(nodes.size()),
                                 kSampledShare * iterations / threads * visit_ns / kSampleNs);
  const std::uint64_t count = std::min(
      {pieces.source_count(), RunVisits::kMostSources, static_cast<std::uint64_t>(wanted) + 1});
  std::vector<std::uint64_t> sources;
  for (std::uint64_t k = 0; k < count; ++k) sources.push_back(k * pieces.source_count() / count);
  run(std::move(sources), static_cast<Index>(wanted) / static_cast<Index>(count) + 1, false);
  if (is_spoilt_) return {};

  std::vector<placement::Demand> demands;
  for (const auto& [block, samples] : counts_)
    if (const workspace::Home* home = launch.home_of({errand_.slot, block}))
      demands.push_back({block, home->node, static_cast<double>(samples)});
  std::ranges::sort(demands, {}, &placement::Demand::block);
  const auto block_bytes = static_cast<double>(launch.view(errand_.slot)->array->shape.bytes());
  const double copy =
      block_bytes * kCopyNsPerByte / visit_ns * static_cast<double>(noted_) / iterations;

  LastPlan& last = run_.executor().last_plan();
  const LaunchRef previous{launch.ref().workspace, launch.ref().number - 1};
  if (last.launch != previous || last.slot != errand_.slot) last.plan.clear();
  last = {launch.ref(), errand_.slot, placement::spread(demands, nodes, copy, last.plan)};
  return last.plan;
}

}  // namespace tarn::worker
