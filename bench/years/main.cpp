// What a cluster's age costs. bench/years/run starts the nodes, and runs each part of this.
#include <atomic>
#include <chrono>
#include <cstdio>
#include <cstdlib>
#include <string>
#include <tarn/tarn.hpp>
#include <thread>
#include <vector>

namespace {

template <class Work>
double ms_of(Work work) {
  const auto began = std::chrono::steady_clock::now();
  work();
  return std::chrono::duration<double, std::milli>(std::chrono::steady_clock::now() - began)
      .count();
}

template <class Work>
void in_threads(int count, Work work) {
  constexpr int kThreads = 20;
  std::vector<std::jthread> threads;
  for (int first = 0; first < kThreads; ++first) {
    threads.emplace_back([=] {
      for (int k = first; k < count; k += kThreads) work(k);
    });
  }
}

tarn::Array<float, 1> make(const std::string& prefix, int number) {
  return tarn::create<float>(prefix + "/" + std::to_string(number), tarn::Domain{64});
}

// The slowest question to the catalog's leader shows how long its loop was held.
void watch(const char* name, const char* command) {
  std::atomic<bool> is_over = false;
  int code = 0;
  double took = 0;
  const std::jthread other([&] {
    took = ms_of([&] { code = std::system(command); });
    is_over = true;
  });
  double longest = 0;
  while (!is_over) longest = std::max(longest, ms_of([] { tarn::describe("watched/0"); }));
  std::printf("%s_s=%.2f %s_stall_ms=%.0f%s ", name, took / 1000, name, longest,
              code ? " FAILED" : "");
}

void time_loops(int opened, const char* removal) {
  const auto a = make("loop", opened);
  const auto loop = [=] { tarn::forall(a.domain(), [=](tarn::Index i) { a(i) = a(i) + 1; }); };
  loop();
  std::printf("loop_ms=%.1f ", ms_of([&] {
                                 for (int k = 0; k < 1000; ++k) loop();
                               }) / 1000);
  in_threads(opened, [](int k) { make("opened", k); });
  loop();
  std::printf("loop_among_opened_ms=%.0f ", ms_of(loop));
  if (std::system(removal) != 0) std::exit(1);
  std::printf("loop_after_removal_ms=%.0f ", ms_of(loop));
  if (a(0) != 1004) std::exit(1);
}

void time_removals(const std::string& prefix) {
  constexpr int kTimes = 200;
  in_threads(kTimes, [&](int k) { make(prefix, k); });
  const double ms = ms_of([&] {
    for (int k = 0; k < kTimes; ++k) tarn::remove(prefix + "/" + std::to_string(k));
  });
  std::printf("%s_ms=%.2f ", prefix.c_str(), ms / kTimes);
}

}  // namespace

int main(int count, char** words) {
  const std::string part = count == 4 ? words[1] : "";
  if (part == "make") {
    in_threads(std::stoi(words[3]), [&](int k) { make(words[2], k); });
  } else if (part == "delete") {
    in_threads(std::stoi(words[3]), [&](int k) {
      make(words[2], k);
      tarn::remove(std::string(words[2]) + "/" + std::to_string(k));
    });
  } else if (part == "watch") {
    watch(words[2], words[3]);
  } else if (part == "loops") {
    time_loops(std::stoi(words[2]), words[3]);
  } else if (part == "removals") {
    time_removals(words[2]);
  } else {
    return std::fputs("Run bench/years/run.\n", stderr), 2;
  }
}
