#include "compiler_plugin/gcc/exposure.hpp"

namespace tarn::plugin {
namespace {

// With more pairs of a store and a read than this, every store counts as seen.
constexpr std::size_t kMostPairs = 4'000'000;

std::string_view text_of(tree name) { return name != nullptr ? IDENTIFIER_POINTER(name) : ""; }

bool points_to(tree pointer, std::string_view type) {
  return POINTER_TYPE_P(pointer) &&
         text_of(TYPE_IDENTIFIER(TYPE_MAIN_VARIANT(TREE_TYPE(pointer)))) == type;
}

// Whether it is a version of a stencil's sweep. Only later sweeps see the tiles that it stores, as
// the runtime makes their NaNs standard on the way out.
bool is_sweep(tree function) {
  tree owner = DECL_CONTEXT(function);
  tree box = TYPE_ARG_TYPES(TREE_TYPE(function));
  return owner != nullptr && TYPE_P(owner) && text_of(TYPE_IDENTIFIER(owner)) == "Versions" &&
         box != nullptr && points_to(TREE_VALUE(box), "SweepBox");
}

// Whether it does the same for any NaN among the operands that it doesn't copy.
bool is_blind(gimple* statement) {
  if (is_a<gcond*>(statement) || is_a<gphi*>(statement)) return true;
  if (!copied_by(statement).empty()) return true;
  if (is_gimple_assign(statement)) return !gimple_assign_single_p(statement);
  if (!is_arithmetic(statement)) return false;
  // The forms of copysign are the exception.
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

bool may_be_given_tile(gimple* call) {
  if (gimple_call_builtin_p(call, BUILT_IN_MEMCPY) || gimple_call_builtin_p(call, BUILT_IN_MEMMOVE))
    return !points_to(TREE_TYPE(gimple_call_arg(call, 1)), "SweptRows");
  if (gimple_call_builtin_p(call, BUILT_IN_NORMAL)) return false;
  if (tree callee = gimple_call_fndecl(call); callee != nullptr) {
    const std::string_view name = text_of(DECL_NAME(callee));
    if (is_sweep(callee) || name.starts_with("expect_unchanged") || name == "refuse_body")
      return false;
  }
  for (unsigned k = 0; k < gimple_call_num_args(call); ++k) {
    tree argument = gimple_call_arg(call, k);
    if (!is_real(argument) && !INTEGRAL_TYPE_P(TREE_TYPE(argument))) return true;
  }
  return false;
}

// One sweep's output is the next one's input, so addresses say nothing here. But a tile is read
// only by Tarn's own code, and such a read keeps its alias set whatever type it is turned into.
bool may_read_tile(gimple* read, tree stored) {
  if (is_gimple_call(read)) return may_be_given_tile(read);
  if (!gimple_assign_load_p(read)) return false;
  tree source = gimple_assign_rhs1(read);
  if (TREE_CODE(source) == COMPONENT_REF) return false;  // A member, such as a capture.
  tree base = get_base_address(source);
  if (DECL_P(base) || !ref_may_alias_global_p(source, true)) return false;
  if (TREE_CODE(base) == MEM_REF && points_to(TREE_TYPE(TREE_OPERAND(base, 0)), "SweptRows"))
    return false;
  const alias_set_type set = get_alias_set(source);
  return set == 0 ||
         set ==
             get_alias_set(TYPE_MAIN_VARIANT(VECTOR_TYPE_P(stored) ? TREE_TYPE(stored) : stored));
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
        for (const Use& use : operands_of(statement)) note_store(use, is_sweep(code->decl));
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
    while (!pending_.empty()) {
      const Use use = pending_.back();
      pending_.pop_back();
      follow(use);
    }
  }

  const Exposure& found() const { return found_; }

 private:
  struct Store {
    Use use;
    ao_ref target{};
    bool is_to_tile = false;
  };

  void note_store(const Use& stored, bool in_sweep) {
    gimple* const statement = stored.statement;
    Store store{stored};
    if (!is_real(store.use.value())) return;
    ao_ref_init(&store.target, result_of(statement));
    tree base = ao_ref_base(&store.target);
    const bool outlives = ref_may_alias_global_p(&store.target, true);
    store.is_to_tile = outlives && in_sweep && !DECL_P(base) && is_tarns(statement);
    if ((outlives && !store.is_to_tile) || TREE_CODE(base) == RESULT_DECL) {
      pending_.push_back(store.use);
    } else {
      hidden_.push_back(store);
    }
  }

  static bool may_read(gimple* read, Store& store) {
    if (store.is_to_tile) return may_read_tile(read, TREE_TYPE(store.use.value()));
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
    if (!origins_.may_be_given(use)) {
      if (origins_.may_be_computed(use)) found_.uses.push_back(use);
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
  Exposure found_;
};

}  // namespace

Exposure exposure_of(function* code) { return Search(code).found(); }

}  // namespace tarn::plugin
