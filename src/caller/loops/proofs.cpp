#include "caller/loops/proofs.hpp"

#include <xxhash.h>

namespace tarn::loops {
namespace {

constexpr std::size_t kMostProofsOfKernel = 64;
constexpr std::size_t kMostProvedBytes = std::size_t{64} << 10;  // Of a body with its arguments.

Proof::Digest digest_surroundings(const Buffer& globals, const ambient::Settings& settings) {
  const auto digest = [](const Buffer& bytes) { return XXH3_128bits(bytes.data(), bytes.size()); };
  const std::array digests{digest(globals), digest(wire::encode_flat(settings))};
  const XXH128_hash_t all = XXH3_128bits(digests.data(), sizeof digests);
  return {all.low64, all.high64};
}

// A job's body and arguments, as a worker would have them.
class UnpackedState {
 public:
  explicit UnpackedState(const worker::Job& job)
      : packed_(job.packed), kernel_(**worker::kernel_at(job.kernel)) {}

  std::vector<std::byte> with_only(const worker::PlanReport::WordMask& mask) const {
    if (!state_) return {packed_.bytes().begin(), packed_.bytes().end()};
    constexpr std::size_t kWord = sizeof(detail::planned::StateWord);
    const Bytes all(static_cast<const std::byte*>(state_.get()), kernel_.stages->state_bytes);
    std::vector<std::byte> kept;
    kept.reserve(all.size());
    for (std::size_t at = 0; at < std::min(all.size(), mask.size() * 64 * kWord); ++at)
      if ((mask[at / kWord / 64] >> at / kWord % 64 & 1) != 0) kept.push_back(all[at]);
    return kept;
  }

 private:
  const Buffer& packed_;
  const detail::Kernel& kernel_;
  const std::unique_ptr<const void, void (*)(const void*)> state_{
      kernel_.stages->state_words > 0 ? kernel_.load(packed_.data()) : nullptr, kernel_.unload};
};

}  // namespace

bool ran_by_plans(const Operation::Loop& loop, const worker::Outcome& outcome) {
  const auto planned = static_cast<Index>(outcome.traffic.iterations_planned);
  return outcome.status.ok() && !outcome.failure && !loop.stencil && planned > 0 &&
         planned == detail::Lattice{.count = loop.layout.extents}.size() && outcome.output.empty();
}

void Proofs::note_run(const Operation& operation, const worker::Outcome& outcome, Duration taken,
                      const Arrays& arrays) {
  const auto* loop = std::get_if<Operation::Loop>(&operation.kind);
  if (loop == nullptr || !ran_by_plans(*loop, outcome) || taken > kLongestStream ||
      ambient::program_reads_flags_inline())
    return;
  const worker::Job& job = operation.job;
  if (job.packed.size() > kMostProvedBytes) return;
  const auto proof = std::make_shared<Proof>();
  std::set<ArrayId> used = outcome.arrays_written;
  for (const auto& [id, blocks] : outcome.read) used.insert(id);
  for (const ArrayId id : used) {
    const Arrays::Pointer array = arrays.find(id);
    if (!array || array->spec.is_transient()) return;
    proof->arrays.push_back(array->spec.slot);
  }
  proof->layout = loop->layout;
  proof->surroundings = digest_surroundings(job.globals, job.ambient);
  proof->mask = outcome.plans.words;
  proof->state = UnpackedState(job).with_only(proof->mask);

  const std::lock_guard lock(mutex_);
  auto& known = proofs_[job.kernel];
  std::erase_if(known, [](const auto& earlier) { return !earlier->is_of_use; });
  const auto is_same = [&](const auto& earlier) {
    return earlier->surroundings == proof->surroundings && earlier->layout == proof->layout &&
           earlier->mask == proof->mask && earlier->state == proof->state;
  };
  if (std::ranges::any_of(known, is_same)) return;
  if (known.size() == kMostProofsOfKernel) known.erase(known.begin());
  known.push_back(proof);
}

bool Proofs::has_any(const worker::CodeAddress& kernel) const {
  const std::lock_guard lock(mutex_);
  return proofs_.contains(kernel);
}

std::shared_ptr<const Proof> Proofs::find(const Operation& loop, const Buffer& globals,
                                          const ambient::Settings& settings,
                                          const Arrays& arrays) const {
  if (loop.job.packed.size() > kMostProvedBytes || !has_any(loop.job.kernel)) return nullptr;
  const Proof::Digest surroundings = digest_surroundings(globals, settings);
  const UnpackedState state(loop.job);
  const std::lock_guard lock(mutex_);
  for (const std::shared_ptr<const Proof>& proof : proofs_.at(loop.job.kernel)) {
    if (proof->is_of_use && proof->surroundings == surroundings &&
        proof->layout == std::get<Operation::Loop>(loop.kind).layout &&
        proof->state == state.with_only(proof->mask) &&
        std::ranges::all_of(proof->arrays, [&](Slot slot) { return arrays.find(slot) != nullptr; }))
      return proof;
  }
  return nullptr;
}

}  // namespace tarn::loops
