// How long the smallest things take. A tiny loop is small on one node and large on all of them, and
// an element operation is small from one thread and large from eight at once.
#include <spawn.h>
#include <sys/wait.h>
#include <unistd.h>

#include <future>

#include "cases.hpp"
#include "limits.hpp"

namespace kernels {
namespace {

constexpr Index kRepeats = 300;

int threads_for(Size size) { return size == Size::kSmall ? 1 : 8; }

Figure percentiles(int threads, Index repeats, const std::function<void(int)>& action) {
  std::vector<double> times(threads * repeats);
  const auto repeat = [&](int thread) {
    for (Index k = 0; k < repeats; ++k)
      times[thread * repeats + k] = 1e3 * seconds_for([&] { action(thread); });
  };
  std::vector<std::future<void>> others;
  for (int thread = 1; thread < threads; ++thread)
    others.push_back(std::async(std::launch::async, repeat, thread));
  repeat(0);
  for (std::future<void>& other : others) other.get();
  std::ranges::sort(times);
  return {.tarn = times[times.size() / 2], .p99 = times[times.size() * 99 / 100]};
}

// With the least that so many round trips and syncs can take.
Figure needing(int trips, int syncs, Figure figure) {
  figure.limit = 1e3 * (trips * round_trip_seconds() + syncs * sync_seconds());
  return figure;
}

tarn::Array<Index, 1> tiny(Size size) {
  const Domain line{size == Size::kSmall ? 64 : 64 * nodes()};
  return fresh<Index>("u", line.distributed(tarn::Distribution::block, {64}));
}

void raise_all(const tarn::Array<Index, 1>& a) {
  tarn::forall(a.domain(), [=](Index k) { a(k) = a(k) + 1; });
}

void require_all(const tarn::Array<Index, 1>& a, Index value) {
  const Index total = tarn::reduce(a.domain(), tarn::sum, [=](Index k) { return a(k); });
  require(total == value * a.domain().size(), "total");
}

Figure read_only_loop(Size size) {
  const auto a = tiny(size);
  raise_all(a);
  return needing(2, 0, percentiles(1, kRepeats, [&](int) { require_all(a, 1); }));
}

Figure loop_in_step(Size size) {
  const auto a = tiny(size);
  Figure figure;
  // The inner step waits for a loop that would be put off.
  const auto raise_now = [&](int) { tarn::step([&] { raise_all(a); }); };
  tarn::step([&] { figure = percentiles(1, kRepeats, raise_now); });
  require_all(a, kRepeats);
  return needing(1, 0, figure);
}

Figure saved_loop(Size size) {
  const auto a = tiny(size);
  const Figure figure = percentiles(1, kRepeats, [&](int) { raise_all(a); });
  require_all(a, kRepeats);
  return needing(3, 1, figure);
}

// An element operation goes to its leader, which asks one other replica.
Figure one_read(Size size) {
  const auto a = tiny(Size::kSmall);
  raise_all(a);
  return needing(2, 0, percentiles(threads_for(size), kRepeats, [&](int thread) {
                   require(a(thread) == 1, "element");
                 }));
}

Figure one_write(Size size) {
  const auto a = tiny(Size::kSmall);
  std::vector<Index> written(a.domain().size());
  const Figure figure =
      percentiles(threads_for(size), kRepeats, [&](int thread) { a(thread) = ++written[thread]; });
  require(a.get() == written, "element");
  return needing(2, 1, figure);
}

Figure hot_exchange(Size size) {
  const auto a = tiny(Size::kSmall);
  std::vector<Index> seen(threads_for(size));
  std::atomic<Index> wins = 0;
  const Figure figure = percentiles(threads_for(size), kRepeats, [&](int thread) {
    if (!a(0).compare_exchange(seen[thread], seen[thread] + 1)) return;
    ++seen[thread];
    ++wins;
  });
  require(a(0) == wins && wins >= kRepeats / 2, "count");
  return needing(2, 1, figure);
}

void run_program(std::vector<std::string> words) {
  std::vector<char*> arguments(words.size() + 1);
  std::ranges::transform(words, arguments.begin(), [](std::string& word) { return word.data(); });
  pid_t child = 0;
  int status = 0;
  require(posix_spawn(&child, arguments[0], nullptr, nullptr, arguments.data(), environ) == 0 &&
              waitpid(child, &status, 0) == child && status == 0,
          "exit status");
}

std::filesystem::path this_program() { return std::filesystem::read_symlink("/proc/self/exe"); }

// From spawning a program until it has saved one loop and ended.
Figure start(Size size) {
  constexpr Index kRuns = 9;
  const auto a = tiny(size);
  const Figure figure = percentiles(1, kRuns, [](int) {
    run_program({this_program(), kFirstLoopFlag});
  });
  require_all(a, kRuns);
  return {figure.tarn};
}

// The first program, unoptimised and then as `tarn c++` builds it by default.
Figure compile(Size size) {
  const std::filesystem::path program = scratch_folder() / "first-program";
  std::vector<std::string> command{this_program().replace_filename("tarn"), "c++", FIRST_PROGRAM,
                                   "-o", program};
  if (size == Size::kSmall) command.emplace_back("-O0");
  const double seconds = seconds_for([&] { run_program(command); });
  require(std::filesystem::remove(program), "output");
  return {seconds};
}

}  // namespace

void run_first_loop() { raise_all(tarn::open<Index, 1>("kernels/u")); }

std::vector<Case> latency_cases() {
  return {{"tiny-read", "ms", "0.3", read_only_loop},
          {"tiny-step", "ms", "0.3", loop_in_step},
          {"tiny-saved", "ms", "2", saved_loop},
          {"read", "ms", "1.5x", one_read},
          {"write", "ms", "1.5x", one_write},
          {"exchange", "ms", "1.5x", hot_exchange},
          {"start", "ms", "100", start},
          {"compile", "s", "5", compile}};
}

}  // namespace kernels
