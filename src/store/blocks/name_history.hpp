// When names were denied, or taken by a transaction that wrote nothing. That decides which tries
// may still take them. And where the writes of the others went.
#pragma once

#include "store/blocks/records.hpp"

namespace tarn::blocks {

struct NameHistory {
  static constexpr std::uint32_t kSinceFormat = 4;

  struct Denial {
    LogIndex at = 0;
    std::uint32_t hour = 0;
    TARN_FIELDS(at, hour)
  };
  std::map<std::string, Denial> denied;  // The latest "no" of Settle.
  std::map<std::string, LogIndex> idle;
  std::map<std::string, RangeSet> receipts_in;  // As in Try.
  struct Taking {
    LogIndex at = 0;
    Spread spread;
    std::uint64_t map_version = 0;
    TARN_FIELDS(at, spread, map_version)
  };
  struct Later {
    static constexpr std::uint32_t kSinceFormat = 6;
    std::map<std::string, Taking> taken;
    // The last gets the name back if its arrays outlast those of the present holder.
    std::map<std::string, std::vector<NameHolder>> superseded;
    TARN_FIELDS(taken, superseded)
  } later;
  TARN_FIELDS(denied, idle, receipts_in, later)

  bool is_denied_since(const std::string& name, LogIndex begun) const {
    const auto found = denied.find(name);
    return found != denied.end() && begun <= found->second.at;
  }
  bool was_taken_before(const std::string& name, LogIndex begun) const {
    const auto found = later.taken.find(name);
    return found == later.taken.end() || found->second.at < begun;
  }
  bool was_idle_before(const std::string& name, LogIndex begun) const {
    const auto found = idle.find(name);
    return found != idle.end() && found->second < begun;
  }
};

}  // namespace tarn::blocks
