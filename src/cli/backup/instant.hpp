// The whole cluster at one instant.
#pragma once

#include "base/lifetime.hpp"
#include "cli/backup/crew.hpp"

namespace tarn::cli {

struct Instant {
  backup::Contents contents;
  store::Scope scope;
  store::Snapshot snapshot;
};

// While it lives, edits of the catalog wait, each for a few seconds at most. That only helps a
// backup get its turn, and nothing rests on it.
class CatalogPause {
 public:
  explicit CatalogPause(Crew& crew);
  CatalogPause(const CatalogPause&) = delete;
  CatalogPause& operator=(const CatalogPause&) = delete;
  ~CatalogPause();

 private:
  Crew& crew_;
  std::uint64_t token_;
  Lifetime lifetime_;
};

// kDenied if an array is in doubt.
Result<Instant> take_instant(Crew& crew);

}  // namespace tarn::cli
