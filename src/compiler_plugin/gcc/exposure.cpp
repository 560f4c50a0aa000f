#include "compiler_plugin/gcc/exposure.hpp"

#include "compiler_plugin/gcc/sweep_marks.hpp"

namespace tarn::plugin {
namespace {

// With more pairs of a store and a read than this, every store counts as seen.
constexpr std::size_t kMostPairs = 4'000'000;

// Whether it does the same for any NaN among the operands that it doesn't copy.
bool is_blind(gimple* statement) {
  if (is_a<gcond*>(statement) || is_a<gphi*>(statement)) return true;
  if (!copied_by(statement).empty()) return true;
  if (is_gimple_assign(statement)) return !gimple_assign_single_p(statement);
  if (!is_arithmetic(statement)) return false;
  // The forms of copysign are the exception, and complex functions use those.
  if (TREE_CODE(TREE_TYPE(result_of(statement))) == COMPLEX_TYPE) return false;
  const std::string_view name = gimple_call_internal_p(statement)
                                    ? internal_fn_name(gimple_call_internal_fn(statement))
                                    : IDENTIFIER_POINTER(DECL_NAME(gimple_call_fndecl(statement)));
  return name.find("sign") == std::string_view::npos && !name.ends_with("SIGN");
}

bool loads_real(gimple* statement) {
  return gimple_assign_load_p(statement) && !gimple_store_p(statement) &&
         is_real(result_of(statement));
}

// What else assembly may read has escaped from the function.
bool names_memory(gimple* read) {
  return is_a<gasm*>(read) && std::ranges::any_of(operands_of(read), [](const Use& use) {
           return !is_gimple_val(use.value());
         });
}

class Search {
 public:
  explicit Search(function* code) : origins_(code), is_seen_(SSANAMES(code)->length()) {
    std::vector<gimple*> reads;
    for (gimple* statement : statements_of(code)) {
      if (gimple_clobber_p(statement)) continue;
      const bool is_store = gimple_assign_single_p(statement) && gimple_store_p(statement) &&
                            !gimple_assign_load_p(statement);
      if (is_store) {
        for (const Use& use : operands_of(statement)) note_store(use);
      } else if (!is_blind(statement)) {
        for (const Use& use : operands_of(statement)) pending_.push_back(use);
        if (gimple_vuse(statement) != nullptr) reads.push_back(statement);
      }
    }
    if (hidden_.size() * reads.size() > kMostPairs) reveal_if([](Store&) { return true; });
    for (gimple* read : reads) {
      reveal_if([&](Store& store) {
        const bool is_as_stored = loads_real(read) && are_alike(result_of(read), store.use.value());
        return !is_as_stored && may_read(read, store);
      });
    }
    found_.spares_results = computes_all_results(code);
    follow_pending();
    if (found_.spares_results) return;
    pending_ = std::move(spared_);
    follow_pending();
  }

  const Exposure& found() const { return found_; }

 private:
  struct Store {
    Use use;
    ao_ref target{};
  };

  bool computes_all_results(function* code) const {
    bool has_verdict = false, has_neighbours = false;
    for (gimple* statement : statements_of(code)) {
      const Mark mark = mark_of(statement);
      if (mark == Mark::kNone) continue;
      const Use use = operands_of(statement).front();
      if (TREE_CODE(result_of(statement)) != SSA_NAME ||
          (mark == Mark::kResult && (origins_.may_be_given(use) || origins_.may_signal(use))))
        return false;
      has_verdict |= mark == Mark::kVerdict;
      has_neighbours |= mark == Mark::kNeighbour;
    }
    return has_verdict && has_neighbours;
  }

  void follow_pending() {
    while (!pending_.empty()) {
      const Use use = pending_.back();
      pending_.pop_back();
      follow(use);
    }
  }

  void note_store(const Use& stored) {
    gimple* const statement = stored.statement;
    Store store{stored};
    if (!is_real(store.use.value())) return;
    ao_ref_init(&store.target, result_of(statement));
    tree base = ao_ref_base(&store.target);
    if (ref_may_alias_global_p(&store.target, true) || TREE_CODE(base) == RESULT_DECL) {
      pending_.push_back(store.use);
    } else {
      hidden_.push_back(store);
    }
  }

  static bool may_read(gimple* read, Store& store) {
    if (is_a<gasm*>(read)) return names_memory(read);
    return ref_maybe_used_by_stmt_p(read, &store.target, false);
  }

  template <class Test>
  void reveal_if(Test is_seen) {
    std::erase_if(hidden_, [&](Store& store) {
      if (!is_seen(store)) return false;
      pending_.push_back(store.use);
      return true;
    });
  }

  // The operand's bits can be seen.
  void follow(const Use& use) {
    tree value = use.value();
    if (TREE_CODE(value) != SSA_NAME || !is_real(value)) return;
    const Mark mark = mark_of(SSA_NAME_DEF_STMT(value));
    if (mark == Mark::kNeighbour) found_.spares_results = false;
    if (mark == Mark::kResult && found_.spares_results) return spared_.push_back(use);
    if (!origins_.may_be_given(use)) {
      if (origins_.may_be_computed(use)) found_.uses.emplace_back(use, origins_.may_signal(use));
      return;
    }
    if (is_seen_[SSA_NAME_VERSION(value)]) return;
    is_seen_[SSA_NAME_VERSION(value)] = true;
    gimple* const source = SSA_NAME_DEF_STMT(value);
    for (const Use& copied : copied_by(source)) pending_.push_back(copied);
    if (mask_of(source) != nullptr) found_.masked.push_back(source);
    if (loads_real(source)) reveal_if([&](Store& store) { return may_read(source, store); });
  }

  Origins origins_;
  std::vector<bool> is_seen_;  // By name.
  std::vector<Store> hidden_;  // Stores whose bits nothing is known to see, so far.
  std::vector<Use> pending_;
  std::vector<Use> spared_;  // Unless a neighbour's bits turn out to be seen.
  Exposure found_;
};

}  // namespace

Exposure exposure_of(function* code) { return Search(code).found(); }

}  // namespace tarn::plugin
