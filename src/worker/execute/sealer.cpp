#include "worker/execute/sealer.hpp"

#include "base/thresholds.hpp"
#include "worker/execute/thread_scheduler.hpp"
#include "worker/leftovers.hpp"

namespace tarn::worker {
namespace {

// A loss costs each survivor at most an interval, and a seal flushes its writes to every home.
constexpr double kAgePerInterval = 32;
constexpr double kIntervalPerWait = 30;  // For its iterations to end, and its writes to leave.
constexpr double kIntervalsAtRest = 8;
// Until a loop has met a fault, a byte on tape must stand for this much of its time. The copy then
// costs a few percent.
constexpr double kLeastNsPerByte = 12;
// Likewise for the disk, which all threads share, if a thread waits all the time. One that seldom
// does has a disk with time to spare. Half a tape is of little use, as the rest needs most blocks.
constexpr double kMostTimePerDiskTime = 30;
constexpr double kLeastTimePerDiskTime = 3;

}  // namespace

Sealer::Sealer(ThreadScheduler& thread)
    : thread_(thread),
      launch_(thread.launch()),
      due_ns_(launch_.resumption().present() == nullptr ? std::numeric_limits<double>::infinity()
              : launch_.resumption().resumes()
                  ? 0
                  : static_cast<double>(least_sealed(launch_.message().policy).count())),
      partials_(launch_.kernel(), launch_.state()) {}

void Sealer::note_finished(std::span<const std::uint64_t> words) {
  words_.insert(words_.end(), words.begin(), words.end());
  if (std::ssize(words_) >= threshold(Threshold::kWordsInTapeEntry)) flush_words();
}

void Sealer::flush_words() {
  if (words_.empty()) return;
  const detail::IndexCode& code = thread_.records().code();
  const bool are_narrow = code.lattice().size() <= Index{1} << 32;
  const std::size_t size = are_narrow ? sizeof(std::uint32_t) : sizeof(std::uint64_t);
  auto* const out = reinterpret_cast<std::byte*>(words_.data());
  for (std::size_t k = 0; k < words_.size(); ++k) {
    const std::uint64_t word = words_[k] >> code.spare_bits;
    are_narrow ? std::memcpy(out + 4 * k, &word, 4) : std::memcpy(out + 8 * k, &word, 8);
  }
  tape_->add(are_narrow ? Tape::Kind::kNarrowWords : Tape::Kind::kWideWords,
             {out, words_.size() * size});
  words_.clear();
}

void Sealer::note_finished(const OpenPiece& piece) {
  if (!is_noting()) return;
  if (piece.has_targets) return spoil();
  const PieceRef ref = piece.piece.ref();
  if (!pieces_.empty() && pieces_.back().block_or_chunk == ref.block_or_chunk &&
      pieces_.back().begin + pieces_.back().count == ref.begin) {
    pieces_.back().count += ref.count;
  } else {
    pieces_.push_back(ref);
  }
}

void Sealer::spoil() {
  if (is_noting()) tape_->turn_off();
}

bool Sealer::is_due() {
  if (!is_due_ && launch_.resumption().present() != nullptr) {
    const double now_ns = launch_.age_ns();
    is_due_ = now_ns >= due_ns_;
    if (is_due_) due_ns_ = now_ns;
  }
  return is_due_;
}

// An iteration may be a long chain of round trips, which only others can share. A loop that has met
// no fault does not wait for that until it is old enough for the wait to be a small part of it.
bool Sealer::puts_off() {
  if (launch_.resumption().resumes() ||
      launch_.message().policy.kind == placement::Policy::Kind::kRandom)
    return false;
  const double now_ns = launch_.age_ns();
  if (kIntervalPerWait * (now_ns - due_ns_) < now_ns) return false;
  is_due_ = false;
  due_ns_ = 2 * now_ns;
  return true;
}

void Sealer::take_partials() {
  for (Partial& partial : thread_.partials().take()) {
    if (is_noting()) tape_->encode(Tape::Kind::kPartial, partial);
    partials_.add(std::move(partial));
  }
}

void Sealer::seal() {
  thread_.records().fold();
  thread_.record_outbox().send_writes();
  thread_.writes().send_all();
  take_partials();
  const std::uint64_t printed = diagnostics::bytes_printed();
  if (tape_ == nullptr) {
    tape_ = &launch_.resumption().make_tape();
    carried_.resize(launch_.message().slots);
  }
  flush_words();
  if (!pieces_.empty()) tape_->encode(Tape::Kind::kPieces, std::exchange(pieces_, {}));
  const bool is_sealed = is_all_on_tape(printed);
  if (!is_sealed) tape_->turn_off();

  const double now_ns = launch_.age_ns();
  if (was_noting_) spoilt_ns_ = is_sealed ? 0 : 1.5 * (now_ns - began_ns_);
  due_ns_ = now_ns + interval_ns(now_ns);
  began_ns_ = now_ns;
  is_due_ = false;
  printed_ = printed;
  was_noting_ = launch_.resumption().resumes() ||
                launch_.message().policy.kind == placement::Policy::Kind::kRandom ||
                is_tape_cheap(now_ns);
  was_noting_ = was_noting_ && launch_.resumption().has_room();
  was_noting_ ? tape_->turn_on() : tape_->turn_off();
}

bool Sealer::is_tape_cheap(double now_ns) const {
  const double waited =
      static_cast<double>((history::Waiting::total - waited_before_).count()) / now_ns;
  const double per_disk_time = std::clamp(kMostTimePerDiskTime * waited * waited,
                                          kLeastTimePerDiskTime, kMostTimePerDiskTime);
  const double least_ns =
      kLeastNsPerByte + per_disk_time * launch_.threads() * launch_.pager().disk_ns_per_byte();
  return static_cast<double>(tape_->bytes_so_far()) * least_ns < now_ns;
}

// If so, it seals them. Blocks that another thread has brought to hand are in the read log.
bool Sealer::is_all_on_tape(std::uint64_t printed) {
  if (!is_noting() || printed != printed_ || launch_.has_failed() ||
      find_leftover(&thread_.ambient()) != Leftover::kNone)
    return false;
  if (tape_->is_empty()) return true;
  RunCalls::Reply logged;
  launch_.read_log().tell(known_, logged);
  if (!logged.files.empty()) return false;
  known_ = logged.known;
  blocks::BlockSets read;
  for (const auto& [slot, block] : logged.read) read[launch_.array(slot).spec.id].add(block);
  for (Slot slot = 0; slot < carried_.size(); ++slot)
    if (carried_[slot])
      read[launch_.array(slot).spec.id].add(0, launch_.array(slot).layout.block_count());
  thread_.report_reads(thread_.outcome());
  launch_.report(std::exchange(thread_.outcome(), {}));
  launch_.resumption().seal(tape_->take(), read);
  return true;
}

double Sealer::interval_ns(double now_ns) {
  const placement::Policy& policy = launch_.message().policy;
  if (policy.kind == placement::Policy::Kind::kRandom)
    return static_cast<double>(thread_.executor().random() % 4'000'000);
  const auto least_ns = static_cast<double>(least_sealed(policy).count()) +
                        1e6 * static_cast<double>(launch_.message().nodes.size());
  const double waited_ns = is_due_ ? now_ns - due_ns_ : 0;
  return std::max({least_ns, now_ns / kAgePerInterval, kIntervalPerWait * waited_ns, spoilt_ns_});
}

// All has been sent, so a seal is cheap, and there may be no later chance.
void Sealer::rest(Outcome& outcome) {
  if (tape_ == nullptr) {
    for (Partial& partial : thread_.partials().take())
      outcome.partials.push_back(std::move(partial));
    return;
  }
  take_partials();
  if (is_noting() && (launch_.age_ns() - began_ns_) * kIntervalsAtRest > due_ns_ - began_ns_)
    seal();
  if (launch_.is_paging()) tape_->close_page();
  for (Partial& partial : partials_.take()) outcome.partials.push_back(std::move(partial));
}

}  // namespace tarn::worker
