#include "worker/timesheet/sampler.hpp"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <pthread.h>
#include <unistd.h>

#include "base/os/cpu_time.hpp"
#include "base/os/process.hpp"
#include "worker/timesheet/timesheet.hpp"

namespace tarn::worker {
namespace {

constexpr Duration kBetweenSamples = std::chrono::milliseconds(20);
constexpr Duration kBetweenIdleSamples = std::chrono::milliseconds(200);
constexpr Duration kBetweenHeldSamples = std::chrono::seconds(1);
constexpr Duration kBetweenMachineSamples = std::chrono::milliseconds(100);
// So that a stop between two steps is seen.
constexpr Duration kSamplingOutlastsWork = std::chrono::seconds(2);
constexpr Duration kShortestStop = std::chrono::milliseconds(250);

double in_seconds(Duration time) { return std::chrono::duration<double>(time).count(); }

// The start of a file of /proc, which stays open. It is empty if the file can't be had.
std::string read_counts(std::optional<os::Descriptor>& file, const std::string& path,
                        std::size_t most) {
  if (!file) {
    Result<os::Descriptor> opened = os::open(path, O_RDONLY);
    file = opened.ok() ? std::move(*opened) : os::Descriptor();
  }
  std::string text(most, '\0');
  text.resize(std::max<ssize_t>(::pread(file->get(), text.data(), most, 0), 0));
  return text;
}

std::vector<double> numbers_in(absl::string_view line) {
  std::vector<double> numbers;
  for (const absl::string_view word : absl::StrSplit(line, ' ', absl::SkipEmpty()))
    if (double number = 0; absl::SimpleAtod(word, &number)) numbers.push_back(number);
  return numbers;
}

}  // namespace

void Sample::add(const Sample& more) {
  for (const auto field : {&Sample::seconds, &Sample::stopped, &Sample::computing, &Sample::queued,
                           &Sample::machine_seconds, &Sample::helpers, &Sample::node,
                           &Sample::others, &Sample::stolen})
    this->*field += more.*field;
  for (std::size_t use = 0; use < seen.size(); ++use) seen[use] += more.seen[use];
}

void Sampler::enrol_thread() {
  Thread thread{.id = ::gettid(), .use = &history::Waiting::present};
  ::pthread_getcpuclockid(::pthread_self(), &thread.clock);
  const std::lock_guard lock(mutex_);
  threads_.push_back(std::move(thread));
}

void Sampler::watch(const std::shared_ptr<Timesheet>& sheet) {
  catch_up();
  std::erase_if(sheets_, [](const auto& known) { return known.expired(); });
  sheets_.push_back(sheet);
}

void Sampler::catch_up() {
  busy_at_ = loop_.now();
  if (is_drowsy_ || busy_at_ > due_at_ + kBetweenSamples) look();
}

double Sampler::recent_stop() const {
  return loop_.now() < stop_ended_ + kShortestStop ? stop_ : 0;
}

void Sampler::look_after(Duration delay) {
  due_at_ = loop_.now() + delay;
  loop_.after(delay, [this, timer = ++timers_] {
    if (timer == timers_) look();
  });
}

void Sampler::look() {
  const Time now = loop_.now();
  const std::optional<Time> before = std::exchange(looked_at_, now);
  Sample sample{.seconds = in_seconds(now - before.value_or(now))};
  const double threads_cpu = look_at_threads(sample);
  const bool is_called_for = now < busy_at_ + kBetweenSamples / 2;
  if (!before || ((!is_drowsy_ || is_called_for) && now >= totals_.at + kBetweenMachineSamples))
    look_at_machine(sample, threads_cpu);
  const double cpu = os::process_cpu_ns() * 1e-9;
  const double active = cpu - std::exchange(process_cpu_, cpu) + sample.queued;
  const double late = in_seconds(now - due_at_);
  if (before && late > in_seconds(kShortestStop) && active < late / 2) {
    stop_ = sample.stopped = late;
    stop_ended_ = now;
    for (double& seen : sample.seen) seen *= 1 - late / sample.seconds;
  }
  bool has_sheets = false;
  bool is_held = false;
  for (const std::weak_ptr<Timesheet>& known : sheets_) {
    const std::shared_ptr<Timesheet> sheet = known.lock();
    if (!sheet) continue;
    has_sheets = true;
    if (sheet->take(before ? sample : Sample{})) busy_at_ = now;
    is_held |= sheet->is_held();
  }
  is_drowsy_ = has_sheets ? is_held || now > busy_at_ + kBetweenIdleSamples : !is_called_for;
  if (!has_sheets && now > busy_at_ + kSamplingOutlastsWork) return looked_at_.reset();
  look_after(is_held ? kBetweenHeldSamples : is_drowsy_ ? kBetweenIdleSamples : kBetweenSamples);
}

// Gives all the processor time that they have had.
double Sampler::look_at_threads(Sample& sample) {
  double all = 0;
  const std::lock_guard lock(mutex_);
  for (Thread& thread : threads_) {
    const double cpu = os::cpu_ns(thread.clock) * 1e-9;
    all += cpu;
    sample.computing += cpu - std::exchange(thread.cpu, cpu);
    sample.seen[static_cast<std::size_t>(thread.use->load(std::memory_order_relaxed))] +=
        sample.seconds;
    const std::vector<double> counts = numbers_in(
        read_counts(thread.counts, fmt::format("/proc/self/task/{}/schedstat", thread.id), 128));
    if (counts.size() < 2) continue;
    sample.queued += counts[1] * 1e-9 - std::exchange(thread.queued, counts[1] * 1e-9);
  }
  return all;
}

void Sampler::look_at_machine(Sample& sample, double threads_cpu) {
  constexpr std::size_t kBytesPerLine = 160;
  // In a line's numbers, of which the first is the core's.
  constexpr std::array<std::size_t, 4> kBusyColumns{1, 3, 6, 7};  // Low priority takes nothing.
  constexpr std::size_t kStolenColumn = 8;
  const std::vector<int> cores = os::allowed_cores();
  const auto tick = 1 / static_cast<double>(::sysconf(_SC_CLK_TCK));
  Totals totals{loop_.now(), threads_cpu, idle_poll_.working_cpu_ns() * 1e-9,
                os::process_cpu_ns() * 1e-9};
  if (clockid_t node{}; ::clock_getcpuclockid(::getppid(), &node) == 0)
    totals.node = os::cpu_ns(node) * 1e-9;
  const std::string text =
      read_counts(machine_counts_, "/proc/stat", kBytesPerLine * (std::ranges::max(cores) + 2));
  for (const absl::string_view line : absl::StrSplit(text, "\ncpu")) {
    int core = 0;
    if (!absl::SimpleAtoi(line.substr(0, line.find(' ')), &core) ||
        std::ranges::count(cores, core) == 0)
      continue;
    const std::vector<double> counts = numbers_in(line.substr(0, line.find('\n')));
    if (counts.size() <= kStolenColumn) continue;
    for (const std::size_t column : kBusyColumns) totals.busy += counts[column] * tick;
    totals.stolen += counts[kStolenColumn] * tick;
  }
  const Totals before = std::exchange(totals_, totals);
  sample.machine_seconds = in_seconds(totals.at - before.at);
  sample.helpers = totals.worker - before.worker - (totals.threads - before.threads);
  sample.node = totals.node - before.node;
  sample.others = totals.busy - before.busy - (totals.process - before.process) - sample.node;
  sample.stolen = totals.stolen - before.stolen;
}

}  // namespace tarn::worker
