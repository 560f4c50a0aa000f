// The whole cluster at one instant.
#pragma once

#include <deque>

#include "base/lifetime.hpp"
#include "cli/backup/crew.hpp"

namespace tarn::cli {

struct Instant {
  backup::Contents contents;
  store::Scope scope;
  store::Snapshot snapshot;
};

// While it lives, edits of the catalog wait: all through `unbroken`, and then each for a few
// seconds at most. That only helps a backup get its turn, and nothing rests on it.
class CatalogPause {
 public:
  explicit CatalogPause(Crew& crew, Duration unbroken = {});
  CatalogPause(const CatalogPause&) = delete;
  CatalogPause& operator=(const CatalogPause&) = delete;
  ~CatalogPause();

 private:
  catalog::Pause next();

  Crew& crew_;
  Time unbroken_until_;
  std::deque<std::uint64_t> tokens_;  // Of the pauses that may not have lapsed.
  Lifetime lifetime_;
};

// kDenied if an array is in doubt.
Result<Instant> take_instant(Crew& crew);

}  // namespace tarn::cli
