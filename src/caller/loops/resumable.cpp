#include "caller/loops/resumable.hpp"

#include "caller/loops/digests.hpp"

namespace tarn::loops {
namespace {

constexpr int kLossesInPlace = 2;
// At each home. A digest takes about 5, and helps only if another loss follows.
constexpr std::uint64_t kLeastTriedNsPerDigestedByte = 2;
constexpr std::uint64_t kLeastAfterOneTry = 32;

std::atomic<std::uint64_t> resumable_operations = 0;

}  // namespace

Resumable::Resumable(Program& program) : program_(program), tries_(++resumable_operations) {}

Resumable::~Resumable() { tell_holders_to_forget(); }

void Resumable::tell_holders_to_forget() {
  if (holders_.empty()) return;
  program_.connection->tell_each(requests_for(std::exchange(holders_, {}), holders_program_,
                                              worker::ForgetSealed{tries_.next().operation}));
}

void Resumable::note_rewritten(const std::set<ArrayId>& arrays, std::uint32_t step) {
  step == step_ ? rewritten_.insert(arrays.begin(), arrays.end()) : note_changed(arrays);
}

// A calm run takes no digests, so the first loss or two cost the work on such arrays, and no later.
worker::Outcome Resumable::digest_rewritten(WorkerGroup& workers, Digests& digests) {
  // With no launch, no worker is enrolled to ask. Every rewritten array then counts as changed.
  const bool has_workers = workers.next_launch() > 0;
  const std::uint64_t least_ns =
      tries_.next().number > 2 ? kLeastTriedNsPerDigestedByte : kLeastAfterOneTry;
  for (const workspace::ArraySpec& spec : workers.snapshot().spec().arrays) {
    if (!has_workers || !rewritten_.contains(spec.id)) continue;
    const workspace::OpenArray& array = *workers.snapshot().array(spec.slot);
    std::set<NodeId> homes;
    for (const GroupId group : array.layout.groups())
      if (workers.snapshot().index_of(group)) workers.homes().add_nodes_of(group, homes);
    if (spec.is_transient() || std::cmp_greater(array.layout.size() * array.element_size * least_ns,
                                                tried_for_.count() * homes.size())) {
      note_changed({spec.id});
      continue;
    }
    blocks::BlockSets whole;
    whole[spec.id].add(0, array.layout.block_count());
    worker::Outcome asked = add_digests(workers, whole, digests[spec.id]);
    if (!asked.status.ok()) return asked;
  }
  for (const ArrayId array : rewritten_)
    if (!digests.contains(array) || !digests_.contains(array) || digests[array] != digests_[array])
      note_changed({array});
  return {};
}

worker::Outcome Resumable::run(
    WorkerGroup& workers, std::uint32_t step,
    absl::FunctionRef<worker::Outcome(const placement::LoopTry&)> launch) {
  if (is_given_up_) {
    tell_holders_to_forget();
    return launch({});
  }
  step_ = step;
  Digests digests;
  if (!rewritten_.empty()) {
    if (worker::Outcome asked = digest_rewritten(workers, digests); !asked.status.ok())
      return asked;
  }
  const Time began = program_.connection->loop().now();
  const std::uint32_t turn = workers.next_launch();
  worker::Outcome outcome = launch(tries_.next());
  if (workers.next_launch() == turn) return outcome;
  const bool is_first = tries_.next().number == 1;
  const Duration taken = program_.connection->loop().now() - began;
  tries_.note_tried(taken > worker::least_sealed(program_.policy));
  tried_for_ += taken;
  const Code code = outcome.status.code;
  const bool is_random = program_.policy.kind == placement::Policy::Kind::kRandom;
  if (may_have_work() && (code == Code::kNoWorker || code == Code::kUnreachable) &&
      (++losses_ == kLossesInPlace || is_random))
    tries_.log_all();
  digests_ = std::move(digests);
  rewritten_.clear();
  if (may_have_work() || !is_first) {
    const Incarnations enrolled = workers.incarnations();
    holders_program_ = enrolled.program;
    for (const auto& [node, start] : enrolled.starts) holders_.insert(node);
  }
  return outcome;
}

}  // namespace tarn::loops
