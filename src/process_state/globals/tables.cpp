#include "process_state/globals/tables.hpp"

#include <xxhash.h>

#include <boost/pending/disjoint_sets.hpp>
#include <map>

#include "process_state/globals/addresses.hpp"

namespace tarn::globals {
namespace {

class Joiner {
 public:
  explicit Joiner(std::vector<Piece> pieces) : pieces_(std::move(pieces)), sets_(pieces_.size()) {
    std::ranges::sort(pieces_, {}, &Range::begin);
  }

  std::vector<Table> run() {
    std::vector<std::uint64_t> fingerprints;
    fingerprints.reserve(pieces_.size());
    for (std::size_t i = 0; i < pieces_.size(); ++i) fingerprints.push_back(examine(i));
    std::map<std::size_t, Table> joined;
    for (std::size_t i = 0; i < pieces_.size(); ++i) {
      Table& table = joined[sets_.find_set(i)];
      table.pieces.push_back(pieces_[i]);
      table.bytes += pieces_[i].size();
      table.fingerprint += fingerprints[i];
    }
    std::vector<Table> tables;
    tables.reserve(joined.size());
    for (auto& [first, table] : joined) tables.push_back(std::move(table));
    std::ranges::sort(tables, {},
                      [](const Table& table) { return std::pair(table.bytes, table.fingerprint); });
    return tables;
  }

 private:
  // Joins the piece to those that it points into, and returns its fingerprint.
  std::uint64_t examine(std::size_t piece) {
    const Area words = pieces_[piece].saved;
    for (Word& word : words) {
      if (!may_be_pointer(word) || find_range(modules_, word) != nullptr) continue;
      if (const Piece* target = find_range(pieces_, word)) {
        sets_.union_set(piece, static_cast<std::size_t>(target - pieces_.data()));
      } else if (is_mapped(word)) {
        word = 0;
      }
    }
    return XXH3_64bits_withSeed(words.data(), words.size_bytes(), pieces_[piece].begin);
  }

  std::vector<Piece> pieces_;
  std::vector<Range> modules_ = shared_modules();
  boost::disjoint_sets_with_storage<> sets_;
};

}  // namespace

std::vector<Table> join_into_tables(std::vector<Piece> pieces) {
  return Joiner(std::move(pieces)).run();
}

}  // namespace tarn::globals
