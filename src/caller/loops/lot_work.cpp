#include "caller/loops/lot_work.hpp"

#include <algorithm>

namespace tarn::loops {

blocks::BlockSets LotWork::read() const {
  blocks::BlockSets all = outcome.read;
  if (pass) worker::add_to(all, pass->outcome.read);
  return all;
}

bool LotWork::lasts() const {
  const auto is_lasting = [this](const auto& entry) {
    const auto input = inputs.find(entry.first);
    return input == inputs.end() || (input->second && input->second->lasts);
  };
  return std::ranges::all_of(outcome.read, is_lasting) &&
         (!pass || std::ranges::all_of(pass->outcome.read, is_lasting));
}

bool LotWork::holds_for(const catalog::LayoutSpec& present, const Versions& versions) const {
  const auto is_same = [&](const auto& entry) {
    const auto then = inputs.find(entry.first);
    const auto now = versions.find(entry.first);
    if (then == inputs.end()) return now == versions.end();
    return now == versions.end() ? then->second->transaction->is_saved()
                                 : now->second == then->second;
  };
  return layout == present && lasts() && (!done || done->transaction->is_open()) &&
         (!pass || pass->output->transaction->is_open()) && std::ranges::all_of(read(), is_same);
}

}  // namespace tarn::loops
