// All that is noted about one run, outside every process, so that it survives their crashes.
#pragma once

#include <spdlog/spdlog.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/status.hpp"
#include "history/history.hpp"
#include "simworld/world.hpp"

namespace tarn::sim {

// How often each fault, outcome and rare path was reached.
using Probes = std::map<std::string, std::uint64_t>;

class Ledger {
 public:
  using Entry = std::size_t;

  explicit Ledger(const World& world) : world_(world) {}

  // Its outcome is unknown until it is ended.
  Entry begin(std::string label, std::vector<history::Access> accesses = {});
  history::Operation& operator[](Entry entry) { return history_[entry]; }
  void end(Entry entry, const Status& status);
  // Notes the text by which settle knows the entry's call.
  void name_call(Entry entry, std::string call) { calls_[entry] = std::move(call); }
  void note_settlement(Entry entry, bool applied);

  const history::History& history() const { return history_; }
  const std::map<Entry, std::string>& calls() const { return calls_; }

  // One that no other operation writes.
  history::Value fresh_value() { return ++values_made_ * 1'000'000; }

  void reach(const std::string& probe, std::uint64_t times = 1) { probes_[probe] += times; }
  const Probes& probes() const { return probes_; }

  // Only the first is kept, as the rest may follow from it.
  template <class... Args>
  void violate(fmt::format_string<Args...> format, Args&&... args) {
    if (violation_) return;
    violation_ = fmt::format(format, std::forward<Args>(args)...);
    spdlog::info("VIOLATION: {}", *violation_);
  }
  const std::optional<std::string>& violation() const { return violation_; }

 private:
  history::Instant tick();

  const World& world_;
  history::Instant last_instant_ = 0;
  history::History history_;
  std::map<Entry, std::string> calls_;
  history::Value values_made_ = 0;
  Probes probes_;
  std::optional<std::string> violation_;
};

}  // namespace tarn::sim
