#include "simulator/ledger.hpp"

#include <algorithm>

#include "store/client/call_text.hpp"
#include "store/client/client.hpp"

namespace tarn::sim {

history::Instant Ledger::tick() {
  // Strictly rising, as events at one simulated time still have an order.
  return last_instant_ = std::max<history::Instant>(last_instant_ + 1, world_.now().count());
}

Ledger::Entry Ledger::begin(std::string label, std::vector<history::Access> accesses) {
  history_.push_back(
      {std::move(label), tick(), 0, history::Outcome::kUnknown, std::move(accesses)});
  if (spdlog::should_log(spdlog::level::info)) spdlog::info("begin {}", describe(history_.back()));
  return history_.size() - 1;
}

void Ledger::end(Entry entry, const Status& status) {
  history::Operation& operation = history_[entry];
  operation.ended = tick();
  if (status.code == Code::kOutcomeUnknown) {
    reach("outcome unknown");
    // Several attempts may share a caller's own name, so settling it says nothing of any one.
    const std::string call = store::call_in(status);
    if (store::parse_call(call)) name_call(entry, call);
  } else {
    operation.outcome = status.ok() ? history::Outcome::kDone : history::Outcome::kFailed;
  }
  if (spdlog::should_log(spdlog::level::info)) {
    spdlog::info("end {} {}", describe(operation), status.message);
  }
}

void Ledger::note_settlement(Entry entry, bool applied) {
  history_[entry].settlements.push_back({tick(), applied});
  spdlog::info("settled {} as {}", calls_[entry], applied);
  reach(applied ? "settled as applied" : "settled as not applied");
}

}  // namespace tarn::sim
