#include "worker/execute/call_meter.hpp"

#include "worker/execute/thread_scheduler.hpp"

namespace tarn::worker {
namespace {

constexpr std::uint64_t kCallsPerTiming = 16;
constexpr std::uint64_t kCallsPerCount = 512;
constexpr double kMostBodyGrowth = 4;
constexpr double kUnknownPartBytes = 64 << 10;

}  // namespace

CallMeter::CallMeter(ThreadScheduler& thread) : thread_(thread), fiber_(thread.fibers().state()) {}

Time CallMeter::now() const { return thread_.launch().host().loop.now(); }

// A call that seems to have written every array sends all its reads to the runtime, which counts
// them.
void CallMeter::begin_call(placement::Site& site, bool may_count) {
  ++fiber_.depth;
  if (fiber_.sample != nullptr) return;
  const std::uint64_t run = site.runs++;
  const bool counts_reads = run % kCallsPerCount == 0 && (may_count || run == 0);
  if (!counts_reads && run % kCallsPerTiming != 1 && run > kCallsPerTiming) return;
  if (counts_reads) detail::context.written = ~std::uint64_t{0};
  fiber_.sample = samples_.take();
  *fiber_.sample = {
      .site = &site, .depth = fiber_.depth, .counts_reads = counts_reads, .started = now()};
}

// Its arguments and its part count as awaited, or thousands of calls would start before the first
// had shown how much they fetch.
void CallMeter::begin_fetching_call(placement::Site& site, const detail::Anchor& anchor,
                                    std::size_t size) {
  ++fiber_.depth;
  if (fiber_.sample != nullptr) return;
  detail::context.written |= bit_of(anchor.slot);  // So that the runtime is given its indices.
  fiber_.sample = samples_.take();
  *fiber_.sample = {.site = &site, .depth = fiber_.depth, .part = Part{anchor.slot, anchor.index}};
  const double part_bytes =
      site.misses.measured() ? site.reads.value() * site.bytes_per_read.value() : kUnknownPartBytes;
  fiber_.sample->bytes_held = size + static_cast<std::size_t>(part_bytes);
  thread_.replies().expect_bytes(static_cast<std::ptrdiff_t>(fiber_.sample->bytes_held));
}

void CallMeter::end_call() {
  CallSample* sample = fiber_.sample;
  if (sample != nullptr && sample->depth == fiber_.depth) {
    placement::Site& site = *sample->site;
    if (const std::optional<Part> part = std::exchange(sample->part, {})) {
      site.note_fetch(part->touched, part->reads, part->bytes_fetched,
                      std::max(0, sample->waits - part->fetches));
    } else if (sample->counts_reads) {
      site.reads.add(static_cast<double>(sample->reads));
    } else if (sample->waits == 0 || !site.body_ns.measured()) {
      site.body_ns.add_time(static_cast<double>((now() - sample->started).count()),
                            kMostBodyGrowth);
    }
    drop_sample();
  }
  --fiber_.depth;
}

void CallMeter::note_batch(placement::Site& site, std::size_t count, double ns) {
  site.runs += count;
  site.body_ns.add_time(ns / static_cast<double>(count), kMostBodyGrowth);
}

void CallMeter::note_wait() {
  if (fiber_.sample != nullptr) ++fiber_.sample->waits;
}

void CallMeter::note_shared_work(double ns) {
  if (fiber_.sample == nullptr) return;
  --fiber_.sample->waits;
  fiber_.sample->started -= Duration(static_cast<std::int64_t>(ns));
}

void CallMeter::pause() {
  ++fiber_.sample->waits;
  if (!fiber_.sample->part) fiber_.sample->started -= now().time_since_epoch();
}

void CallMeter::carry_on() {
  if (!fiber_.sample->part) fiber_.sample->started += now().time_since_epoch();
}

void CallMeter::drop_sample() {
  thread_.replies().expect_bytes(-static_cast<std::ptrdiff_t>(fiber_.sample->bytes_held));
  samples_.give(std::exchange(fiber_.sample, nullptr));
}

}  // namespace tarn::worker
