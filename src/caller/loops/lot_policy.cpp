#include "caller/loops/lot_policy.hpp"

#include <algorithm>
#include <bit>

namespace tarn::loops {
namespace {

using namespace std::chrono_literals;

// A smaller lot of a stencil would be mostly halo.
constexpr std::uint64_t kLeastLotBytes = std::uint64_t{8} << 20;
constexpr std::uint32_t kFewestLotsPerGroup = 4;
constexpr Duration kLongLoop = 1s;
// A loss is remembered for this long, or for so many times the work that it undid.
constexpr Duration kWaryFor = 30s;
constexpr int kLossesRemembered = 4;
constexpr Duration kLongestNarrowLoop = 20ms;

bool is_dense_loop(const Operation& operation) {
  const auto* loop = std::get_if<Operation::Loop>(&operation.kind);
  if (loop == nullptr || loop->stencil) return false;
  const Result<const detail::Kernel*> kernel = worker::kernel_at(operation.job.kernel);
  return kernel.ok() && (*kernel)->fold == nullptr;
}

}  // namespace

Result<LotPolicy::Mode> LotPolicy::parse(std::string_view text) {
  if (text.empty()) return Mode::kUsual;
  if (text == "never") return Mode::kNever;
  if (text == "always") return Mode::kAlways;
  return fault(Code::kInvalid, "TARN_LOTS is \"{}\". Set it to never or always, or leave it unset",
               text);
}

std::optional<workspace::LotCut> LotPolicy::choose(const Operation& operation,
                                                   const catalog::LayoutSpec& spec,
                                                   const Setting& setting) const {
  const worker::Job& job = operation.job;
  const auto bytes = static_cast<std::uint64_t>(detail::Lattice{.count = spec.extents}.size()) *
                     setting.element_bytes;
  const std::lock_guard lock(mutex_);
  const auto [latest, before] = setting.last_losses;
  const auto memory = [](Duration undone) {
    return std::max<Duration>(kWaryFor, kLossesRemembered * undone);
  };
  const bool is_wary =
      setting.now - latest < memory(undone_[0]) && latest - before < memory(undone_[1]);
  if (mode_ == Mode::kNever || !(is_forced() || is_wary) || job.is_rehearsal || job.known_failure ||
      bytes == 0)
    return std::nullopt;

  const layout::Layout layout(spec);
  const bool is_stencil = std::get<Operation::Loop>(operation.kind).stencil.has_value();
  const std::uint64_t lots =
      std::min(is_forced() || long_.contains(job.kernel) ? UINT64_MAX : bytes / kLeastLotBytes,
               layout.block_count());
  const workspace::LotCut cut{static_cast<std::uint32_t>(
      std::bit_floor(std::clamp<std::uint64_t>(lots / spec.group_count(), 1, layout::kSlices)))};
  const bool is_worth_it = setting.nodes > 1 && cut.lots_per_group >= kFewestLotsPerGroup;
  if (ruled_out_.contains(job.kernel) || layout.is_cyclic() ||
      layout.block_count() > workspace::Layer::kMostBlocks || !(is_forced() || is_worth_it) ||
      !(is_stencil || is_dense_loop(operation)))
    return std::nullopt;
  return cut;
}

bool LotPolicy::note_wide(const worker::CodeAddress& kernel) {
  const std::lock_guard lock(mutex_);
  return wide_.insert(kernel).second;
}

bool LotPolicy::is_wide(const worker::CodeAddress& kernel) const {
  const std::lock_guard lock(mutex_);
  return wide_.contains(kernel);
}

void LotPolicy::rule_out(const worker::CodeAddress& kernel) {
  const std::lock_guard lock(mutex_);
  ruled_out_.insert(kernel);
}

void LotPolicy::note_run(const Operation& operation, const worker::Outcome& outcome, Duration taken,
                         Duration stake) {
  const bool has_ended = outcome.status.ok() && !outcome.failure;
  const std::lock_guard lock(mutex_);
  if (outcome.suspect) undone_ = {stake + taken, undone_[0]};
  if (has_ended && taken < kLongestNarrowLoop) wide_.erase(operation.job.kernel);
  if (taken < kLongLoop) {
    if (has_ended) long_.erase(operation.job.kernel);
  } else if (is_dense_loop(operation)) {
    long_.insert(operation.job.kernel);
  }
}

void LotPolicy::note_work(const std::map<NodeId, double>& work, bool is_at_homes, Duration taken,
                          Time now) {
  const std::lock_guard lock(mutex_);
  paces_.note(work, is_at_homes, taken, now);
}

placement::Paces LotPolicy::paces() const {
  const std::lock_guard lock(mutex_);
  return paces_;
}

}  // namespace tarn::loops
