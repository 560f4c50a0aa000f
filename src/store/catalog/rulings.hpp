// What has ruled out one user's named steps while they ran: a settle, or their job's going back.
#pragma once

#include <deque>

#include "base/status.hpp"
#include "store/catalog/jobs.hpp"

namespace tarn::catalog {

// A try notes the token of the latest ruling as it begins, and only later ones bind it. A count
// could repeat after the catalog has gone back.
class Rulings {
 public:
  // A try that has run through more than these is taken to be ruled out.
  static constexpr std::size_t kMostKept = 1 << 14;

  enum class Scope : std::uint8_t { kStep, kJob, kJobsWithPrefix };  // The values are stored.

  std::uint64_t token() const { return kept_.empty() ? before_kept_ : kept_.back().token; }
  void add(Scope scope, std::string subject, std::uint64_t drawn);
  // kRuledOut.
  Status check(const StepName& name, std::uint64_t begun) const;

  TARN_FIELDS(kept_, before_kept_)

 private:
  struct Ruling {
    std::uint64_t token = 0;
    Scope scope = Scope::kStep;
    std::string subject;
    TARN_FIELDS(token, scope, subject)
  };

  std::deque<Ruling> kept_;
  std::uint64_t before_kept_ = 0;
};

}  // namespace tarn::catalog
