#include "worker/globals/tables.hpp"

#include <xxhash.h>

#include <boost/pending/disjoint_sets.hpp>
#include <map>

#include "worker/globals/variables.hpp"

namespace tarn::globals {
namespace {

class Joiner {
 public:
  explicit Joiner(std::vector<Piece> pieces) : pieces_(std::move(pieces)), sets_(pieces_.size()) {
    std::ranges::sort(pieces_, {}, &Range::begin);
    // A node may have another build of a system library, whose functions lie elsewhere.
    const std::vector<Range> own = own_modules();
    for (Range& module : modules_) {
      if (std::ranges::count(own, module) == 0) module.id = 0;
    }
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
    std::uint64_t hash = pieces_[piece].id;
    std::array<Word, 512> portable{};
    for (Area rest = pieces_[piece].saved; !rest.empty();) {
      const std::size_t count = std::min(rest.size(), portable.size());
      for (std::size_t i = 0; i < count; ++i)
        portable[i] = may_be_pointer(rest[i]) ? follow(piece, rest[i]) : rest[i];
      hash = XXH3_64bits_withSeed(portable.data(), count * sizeof(Word), hash);
      rest = rest.subspan(count);
    }
    return hash;
  }

  // Returns what stands for the word in any process.
  Word follow(std::size_t piece, Word& word) {
    if (const Range* module = find_range(modules_, word))
      return module->id != 0 ? module->id + (word - module->begin) : 1;
    if (const Piece* target = find_range(pieces_, word)) {
      sets_.union_set(piece, static_cast<std::size_t>(target - pieces_.data()));
      return target->id + (word - target->begin);
    }
    if (is_mapped(word)) word = 0;
    return word;
  }

  std::vector<Piece> pieces_;
  std::vector<Range> modules_ = modules();
  boost::disjoint_sets_with_storage<> sets_;
};

}  // namespace

std::vector<Table> join_into_tables(std::vector<Piece> pieces) {
  return Joiner(std::move(pieces)).run();
}

}  // namespace tarn::globals
