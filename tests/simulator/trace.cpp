#include "simulator/trace.hpp"

#include <spdlog/details/null_mutex.h>
#include <spdlog/sinks/base_sink.h>
#include <unistd.h>

#include <csignal>
#include <cstdio>
#include <string>

namespace tarn::sim {

namespace {

class SimulatedTimeSink final : public spdlog::sinks::base_sink<spdlog::details::null_mutex> {
 public:
  explicit SimulatedTimeSink(const World& world) : world_(world) {}

 private:
  void sink_it_(const spdlog::details::log_msg& message) override {
    fmt::print("{:10.6f} {}\n", std::chrono::duration<double>(world_.now()).count(),
               message.payload);
    flush_();
  }
  void flush_() override { std::fflush(stdout); }

  const World& world_;
};

std::string last_words;

void say_last_words(int signal) {
  [[maybe_unused]] const auto written = write(STDERR_FILENO, last_words.data(), last_words.size());
  std::signal(signal, SIG_DFL);
  std::raise(signal);
}

void on_crash(void (*handler)(int)) {
  for (const int signal : {SIGABRT, SIGSEGV, SIGBUS, SIGFPE, SIGILL, SIGTERM})
    std::signal(signal, handler);
}

}  // namespace

Tracer::Tracer(World& world, std::uint64_t seed, Trace trace)
    : replaced_(spdlog::default_logger()) {
  spdlog::set_default_logger(
      std::make_shared<spdlog::logger>("simulator", std::make_shared<SimulatedTimeSink>(world)));
  spdlog::set_level(trace == Trace::kNone         ? spdlog::level::critical
                    : trace == Trace::kOperations ? spdlog::level::debug
                                                  : spdlog::level::trace);
  last_words = fmt::format("seed {}: the process was stopped by a signal\n", seed);
  on_crash(say_last_words);
}

Tracer::~Tracer() {
  on_crash(SIG_DFL);
  spdlog::set_default_logger(replaced_);
}

}  // namespace tarn::sim
