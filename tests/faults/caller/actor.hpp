// One thread of a caller: it makes random choices, and records each operation around its call.
#pragma once

#include <functional>
#include <random>
#include <string>

#include "faults/caller/tables.hpp"
#include "faults/record/record.hpp"

namespace tarn::faults {

using Accesses = std::vector<history::Access>;

// What a transaction must do to save its receipt.
struct ReceiptSlot {
  Grid receipts;
  Index column = 0;
  Receipt receipt = 0;

  void save(Index row) const { receipts(row, column) = receipt; }
};

class Actor {
 public:
  // `id` is unique in the record, and below kColumns if the actor asks for receipts.
  Actor(const Recorder& recorder, std::uint32_t caller, std::uint32_t id, std::uint64_t seed);

  Index below(Index limit) { return static_cast<Index>(random_() % limit); }
  // Different sums of these differ too, so no wrong order of writes gives the right value.
  Value unique() { return scrambled(next_number()); }

  // `writes` are what the operation does if it takes effect, leaving out what it reads.
  Attempt plan(std::string label, Accesses writes = {});
  ReceiptSlot receipt_for(Attempt& attempt, const Tables& tables) const;

  // Records that the operation is about to be sent.
  void begin(Attempt& attempt) const;
  // Runs `call`, which completes the attempt's accesses, and records how it ended. Settles an
  // unknown outcome. Gives whether it returned.
  bool finish(Attempt& attempt, const std::function<void()>& call, bool may_conflict = false);
  bool perform(Attempt& attempt, const std::function<void()>& call, bool may_conflict = false);

  // Each of these tries until it succeeds.
  void insist(const std::string& label, const std::function<void(Accesses&)>& call);
  void settle(const std::string& call);

  const Recorder& recorder() const { return recorder_; }

 private:
  std::uint64_t next_number() { return id_ << 32 | ++count_; }

  const Recorder& recorder_;
  std::uint32_t caller_;
  std::uint64_t id_;
  std::uint64_t count_ = 0;
  std::mt19937_64 random_;
};

// Puts what an operation read before what it wrote.
inline void note_reads(Attempt& attempt, const Accesses& reads) {
  Accesses& accesses = attempt.operation.accesses;
  accesses.insert(accesses.begin(), reads.begin(), reads.end());
}

inline bool says(const Error& error, std::string_view text) {
  return std::string_view(error.what()).find(text) != std::string_view::npos;
}

// Creates an array that only this caller would, trying until it is there.
template <class T, int Rank>
void ensure(Actor& actor, Array<T, Rank>& array, const std::string& name,
            const Domain<Rank>& domain) {
  actor.insist("open", [&](Accesses&) {
    array = list(name).empty() ? create<T>(name, domain) : open<T, Rank>(name);
  });
}

}  // namespace tarn::faults
