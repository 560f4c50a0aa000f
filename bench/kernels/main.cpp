// Times everyday loops and operations, each beside a hand-written loop or a physical limit.
#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>

#include <chrono>
#include <cstdlib>
#include <future>

#include "cases.hpp"

namespace kernels {
namespace {

std::string number(double value) {
  return value >= 100 ? fmt::format("{:.0f}", value)
                      : fmt::format("{:.{}g}", value, value < 1 ? 2 : 3);
}

std::string text_of(const Figure& figure) {
  std::string text = number(figure.tarn);
  if (figure.p99 > 0) text += "~" + number(figure.p99);
  return figure.limit > 0 ? fmt::format("{} ({})", text, number(figure.limit)) : text;
}

bool is_in_unsaved_step = false;

bool report(const Case& each) {
  try {
    const std::string small = text_of(each.run(Size::kSmall));
    fmt::print("{} {} | {} {}, want {}\n", each.name, small, text_of(each.run(Size::kLarge)),
               each.unit, each.target);
  } catch (const std::exception& error) {
    fmt::print("{} FAILED: {}\n", each.name, error.what());
    return false;
  }
  return std::fflush(stdout) == 0;
}

int run(const std::vector<std::string_view>& names) {
  std::vector<Case> all;
  for (const auto& some : {latency_cases(), stencil_cases(), reshaping_cases(), table_cases()})
    all.insert(all.end(), some.begin(), some.end());
  for (const std::string_view name : names) {
    if (std::ranges::count(all, name, &Case::name) > 0) continue;
    fmt::print(stderr, "There is no case named '{}'. There are:", name);
    for (const Case& each : all) fmt::print(stderr, " {}", each.name);
    fmt::print(stderr, "\n");
    return 2;
  }
  fmt::print("case small | large; (by hand, or limit); p50~p99; M/s is a node's; {} nodes\n",
             nodes());
  bool passed = true;
  for (const Case& each : all)
    if (names.empty() || std::ranges::count(names, each.name) > 0) passed &= report(each);
  for (const tarn::Description& array : tarn::list("kernels/")) tarn::remove(array.name);
  return passed ? 0 : 1;
}

}  // namespace

int nodes() {
  static const int kNodes = [] {
    const auto line = Domain{4096}.distributed(tarn::Distribution::block_cyclic, {1});
    int last = 0;
    for (Index k = 0; k < line.size(); ++k) last = std::max(last, line.owner(k));
    return last + 1;
  }();
  return kNodes;
}

std::filesystem::path scratch_folder() {
  const char* cluster = std::getenv("TARN_CLUSTER");
  return cluster != nullptr ? std::filesystem::absolute(cluster).parent_path() : "tarn-data";
}

void require(bool is_right, const char* what) {
  if (!is_right) throw std::runtime_error(fmt::format("wrong {}", what));
}

double seconds_for(const std::function<void()>& action) {
  const auto start = std::chrono::steady_clock::now();
  action();
  if (is_in_unsaved_step) tarn::step([] {});  // Runs the loops that were put off.
  return std::chrono::duration<double>(std::chrono::steady_clock::now() - start).count();
}

double best_seconds_for(const std::function<void()>& action) {
  double best = seconds_for(action);
  double spent = best;
  for (int runs = 1; runs < 5 && spent < 1; ++runs) {
    const double seconds = seconds_for(action);
    best = std::min(best, seconds);
    spent += seconds;
  }
  return best;
}

void on_every_core(const std::function<void(int)>& action) {
  std::vector<std::future<void>> threads(nodes());
  for (int k = 0; k < nodes(); ++k) threads[k] = std::async(std::launch::async, action, k);
  for (std::future<void>& thread : threads) thread.get();
}

void unsaved(const std::function<void()>& closure) {
  struct Abandoned : std::exception {};
  is_in_unsaved_step = true;
  const absl::Cleanup at_end = [] { is_in_unsaved_step = false; };
  try {
    tarn::step([&] {
      closure();
      throw Abandoned();
    });
  } catch (const Abandoned&) {
  }
}

}  // namespace kernels

int main(int count, char** arguments) {
  const std::vector<std::string_view> words(arguments + 1, arguments + count);
  if (words.size() != 1 || words[0] != kernels::kFirstLoopFlag) return kernels::run(words);
  kernels::run_first_loop();
}
