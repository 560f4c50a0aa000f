#include "compiler_plugin/gcc/interior.hpp"

#include "compiler_plugin/gcc/flat_pass.hpp"
#include "compiler_plugin/gcc/origins.hpp"
#include "compiler_plugin/gcc/row_bounds.hpp"

namespace tarn::plugin {
namespace {

constexpr long kTypicalIndex = 4, kTypicalCapture = 1000;
constexpr long kSmallestCutDivisor = 64;

// A value that is linear throughout the interior. The rest only says which tests to cut, and how.
struct Known : Linear {
  tree sample = nullptr;   // Its value for small indices in large arrays that all differ.
  bool has_index = false;  // It comes from one of the iteration's indices.
  bool has_slot = false;
};
using Maybe = std::optional<Known>;

bool is_whole(tree type) {
  return (INTEGRAL_TYPE_P(type) && TYPE_PRECISION(type) <= 64) || POINTER_TYPE_P(type);
}
bool is_word(tree type) { return INTEGRAL_TYPE_P(type) && TYPE_PRECISION(type) == 64; }
bool is_int(tree type) { return INTEGRAL_TYPE_P(type) && TYPE_PRECISION(type) == 32; }
bool is_truth(tree value) {
  return INTEGRAL_TYPE_P(TREE_TYPE(value)) && TYPE_PRECISION(TREE_TYPE(value)) == 1;
}

tree sample_of(tree type, long value) {
  return is_whole(type) && TYPE_PRECISION(type) > 8 ? build_int_cst(type, value) : nullptr;
}

bool leaves(basic_block block) {
  for (int steps = 0; steps < 8 && single_succ_p(block); ++steps) block = single_succ(block);
  return EDGE_COUNT(block->succs) == 0 && block->index != EXIT_BLOCK;
}

gassign* assignment_of(tree value) {
  return TREE_CODE(value) == SSA_NAME ? dyn_cast<gassign*>(SSA_NAME_DEF_STMT(value)) : nullptr;
}

// It visits an iteration's statements in order. Each fact about one holds wherever the bounds'
// conditions do, given the facts about those before it.
class Interior {
 public:
  Interior(function* code, gimple* first, gimple* end, gimple* index)
      : code_(code),
        first_(first),
        end_(end),
        index_(index),
        bounds_(gimple_call_arg(first, 0), gimple_call_arg(first, 1)) {}

  void cut() {
    known_[gimple_call_lhs(index_)] = {{build_zero_cst(long_unsigned_type_node), 1},
                                       sample_of(long_integer_type_node, kTypicalIndex),
                                       true};
    std::vector<int> order(n_basic_blocks_for_fn(code_));
    order.resize(pre_and_rev_post_order_compute(nullptr, order.data(), false));
    for (const int number : order) {
      basic_block block = BASIC_BLOCK_FOR_FN(code_, number);
      if (dominated_by_p(CDI_DOMINATORS, block, gimple_bb(index_))) visit(block);
      visited_.insert(block);
    }
    const auto [from, to] = bounds_.finish(first_);
    for (const auto& [statement, value] : replacements_) replace(statement, value);
    replace_value(first_, from);
    // Scattered accesses gain nothing from a second copy, and the compiler then drops it.
    replace_value(end_, has_cut_row_ ? to : from);
  }

 private:
  void replace(gimple* statement, const Linear& value) const {
    tree type = TREE_TYPE(gimple_get_lhs(statement)), word = long_unsigned_type_node;
    gimple_seq code = nullptr;
    tree result = value.base;
    if (value.step != 0) {
      tree at = gimple_convert(&code, word, gimple_call_arg(index_, 0));
      result =
          gimple_build(&code, PLUS_EXPR, word, gimple_convert(&code, word, result),
                       gimple_build(&code, MULT_EXPR, word, at, build_int_cst(word, value.step)));
    }
    result = gimple_convert(&code, type, result);
    gimple_stmt_iterator place = gsi_for_stmt(statement);
    gsi_insert_seq_before(&place, code, GSI_SAME_STMT);
    replace_value(statement, result);
  }

  Maybe known(tree value) const {
    if (is_gimple_min_invariant(value))
      return Known{{unshare_expr(value)}, TREE_CODE(value) == INTEGER_CST ? value : nullptr};
    if (TREE_CODE(value) != SSA_NAME) return {};
    if (const auto found = known_.find(value); found != known_.end()) return found->second;
    if (!SSA_NAME_IS_DEFAULT_DEF(value) || !SSA_NAME_VAR(value) ||
        TREE_CODE(SSA_NAME_VAR(value)) != PARM_DECL)
      return {};
    return Known{{value}, sample_of(TREE_TYPE(value), kTypicalIndex), true};
  }

  // The body's state and the globals can always be read, and a pure body changes neither.
  Maybe load(gassign* statement) {
    tree source = unshare_expr(gimple_assign_rhs1(statement)), type = TREE_TYPE(source);
    poly_int64 offset = 0;
    tree base = get_addr_base_and_unit_offset(source, &offset);
    if (base == nullptr || !is_gimple_reg_type(type)) return {};
    const bool is_state =
        TREE_CODE(base) == MEM_REF &&
        TREE_OPERAND(base, 0) == ssa_default_def(code_, DECL_ARGUMENTS(code_->decl));
    const bool is_global = VAR_P(base) && is_global_var(base) && !DECL_THREAD_LOCAL_P(base) &&
                           !tree_could_trap_p(source);
    if (!is_state && !is_global) return {};
    tree loaded = bounds_.add(gimple_build_assign(make_ssa_name(type), source));
    if (!is_state || !is_int(type) || !TYPE_UNSIGNED(type))
      return Known{{loaded}, sample_of(type, kTypicalCapture)};
    const long place = offset.to_constant() + int_cst_value(TREE_OPERAND(base, 1));
    const long slot = slots_.try_emplace(place, slots_.size() + 1).first->second;
    return Known{{loaded}, sample_of(type, slot), false, true};
  }

  Maybe load_window(gimple* call) {
    const Maybe windows = known(gimple_call_arg(call, 0)), word = known(gimple_call_arg(call, 1));
    if (!windows || !word || word->step != 0) return {};
    gcall* const moved = gimple_build_call(gimple_call_fndecl(call), 2, windows->base, word->base);
    gimple_call_set_lhs(moved, make_ssa_name(TREE_TYPE(gimple_call_lhs(call))));
    return Known{{bounds_.add(moved)}};
  }

  // Of operands that are the same throughout the row.
  Maybe move_out(gassign* statement, tree a, tree b) {
    const tree_code code = gimple_assign_rhs_code(statement);
    tree type = TREE_TYPE(gimple_assign_lhs(statement));
    if (gimple_could_trap_p(statement)) {
      if (code != TRUNC_DIV_EXPR && code != TRUNC_MOD_EXPR) return {};
      bounds_.require(GT_EXPR, b, build_zero_cst(type));
      b = bounds_.compute(MAX_EXPR, type, b, build_one_cst(type));
    }
    if (CONVERT_EXPR_CODE_P(code)) return Known{{bounds_.as(type, a)}};
    if (TYPE_OVERFLOW_UNDEFINED(type) && arith_code_with_undefined_signed_overflow(code)) {
      if (b == nullptr) return {};
      const tree_code same = code == POINTER_PLUS_EXPR ? PLUS_EXPR : code;
      return Known{{bounds_.as(type, bounds_.compute(same, long_unsigned_type_node,
                                                     bounds_.as_word(a), bounds_.as_word(b)))}};
    }
    return Known{{b != nullptr ? bounds_.compute(code, type, a, b)
                               : bounds_.add(gimple_build_assign(make_ssa_name(type), code, a))}};
  }

  // A narrower number is linear only while it does not wrap.
  Maybe linear(tree type, tree base, long step) {
    if (std::abs(step) > Linear::kLargestStep) return {};
    if (step == 0) return Known{{bounds_.as(type, base)}};
    if (!is_word(type)) bounds_.require_within({base, step}, type);
    return Known{{base, step}};
  }

  Known divided(tree type, const Linear& dividend, tree divisor, bool gives_rest) {
    tree quotient = bounds_.require_one_quotient(dividend, divisor), word = long_unsigned_type_node;
    if (!gives_rest) return {{bounds_.as(type, quotient)}};
    tree whole =
        bounds_.compute(MULT_EXPR, word, bounds_.as_word(quotient), bounds_.as_word(divisor));
    return {
        {bounds_.compute(MINUS_EXPR, word, bounds_.as_word(dividend.base), whole), dividend.step}};
  }

  Maybe follow(gassign* statement, const Known& a, const Known& b) {
    const tree_code code = gimple_assign_rhs_code(statement);
    tree type = TREE_TYPE(gimple_assign_lhs(statement)), word = long_unsigned_type_node;
    if (!is_word(type) && !is_int(type)) return {};
    const auto combined = [&](tree_code how) {
      return bounds_.compute(how, word, bounds_.as_word(a.base), bounds_.as_word(b.base));
    };
    const auto to_replace = [&](Maybe value) {
      if (value && value->step != 0) replacements_.emplace_back(statement, *value);
      return value;
    };
    const std::optional<long> constant =
        TREE_CODE(b.base) == INTEGER_CST && b.step == 0 && is_whole(TREE_TYPE(b.base))
            ? std::optional<long>(int_cst_value(fold_convert(word, b.base)))
            : std::nullopt;
    switch (code) {
    CASE_CONVERT:
      if (is_word(TREE_TYPE(gimple_assign_rhs1(statement)))) return linear(type, a.base, a.step);
      return to_replace(linear(type, a.base, a.step));
      case NEGATE_EXPR:
        return linear(
            type, bounds_.compute(MINUS_EXPR, word, build_zero_cst(word), bounds_.as_word(a.base)),
            -a.step);
      case PLUS_EXPR: {
        // g++ subtracts from an unsigned int by adding a large number to it.
        if (!constant || is_word(type)) return linear(type, combined(code), a.step + b.step);
        tree addend = build_int_cst(word, static_cast<std::int32_t>(*constant));
        return linear(type, bounds_.compute(code, word, bounds_.as_word(a.base), addend), a.step);
      }
      case MINUS_EXPR:
        return linear(type, combined(code), a.step - b.step);
      case MULT_EXPR:
        if (!constant || *constant > Linear::kLargestStep || *constant < -Linear::kLargestStep)
          return {};
        return linear(type, combined(code), a.step * *constant);
      case MIN_EXPR:
      case MAX_EXPR: {
        if (a.step != 0 && b.step != 0) return {};
        const Known &moving = a.step != 0 ? a : b, &limit = a.step != 0 ? b : a;
        bounds_.require_order(code == MIN_EXPR ? LE_EXPR : GE_EXPR, moving, limit, type);
        return to_replace(moving);
      }
      case TRUNC_DIV_EXPR:
      case TRUNC_MOD_EXPR:
        if (b.step != 0 || (constant && *constant < kSmallestCutDivisor)) return {};
        return to_replace(divided(type, a, b.base, code == TRUNC_MOD_EXPR));
      case BIT_AND_EXPR:  // These two are what g++ makes of some divisions.
        if (!constant || *constant < kSmallestCutDivisor - 1 || *constant > INT32_MAX ||
            !pow2p_hwi(*constant + 1))
          return {};
        return to_replace(divided(type, a, build_int_cst(word, *constant + 1), true));
      case RSHIFT_EXPR:
        if (!constant || *constant < exact_log2(kSmallestCutDivisor) || *constant > 30) return {};
        return divided(type, a, build_int_cst(word, 1L << *constant), false);
      default:
        return {};
    }
  }

  // An index's lowest bits are one way as often as the other.
  static tree sample_for(tree_code code, tree type, const Known& a, const Known* b) {
    if (a.sample == nullptr || (b != nullptr && b->sample == nullptr)) return nullptr;
    if ((code == TRUNC_MOD_EXPR || code == BIT_AND_EXPR) && a.has_index &&
        wi::to_widest(b->sample) < kSmallestCutDivisor - 1)
      return nullptr;
    tree sample = b != nullptr ? fold_binary(code, type, a.sample, b->sample)
                               : fold_unary(code, type, a.sample);
    return sample != nullptr && TREE_CODE(sample) == INTEGER_CST
               ? wide_int_to_tree(type, wi::to_wide(sample))
               : nullptr;
  }

  Maybe evaluate(gassign* statement) {
    if (gimple_assign_load_p(statement)) return load(statement);
    const tree_code code = gimple_assign_rhs_code(statement);
    tree type = TREE_TYPE(gimple_assign_lhs(statement)), operand = gimple_assign_rhs1(statement);
    if (code == SSA_NAME || code == INTEGER_CST) return known(operand);
    const bool is_binary = get_gimple_rhs_class(code) == GIMPLE_BINARY_RHS;
    if ((!is_binary && get_gimple_rhs_class(code) != GIMPLE_UNARY_RHS) || !is_whole(type) ||
        !is_whole(TREE_TYPE(operand)))
      return {};
    const Maybe a = known(operand), b = is_binary ? known(gimple_assign_rhs2(statement)) : a;
    if (!a || !b) return {};
    Maybe result = a->step == 0 && b->step == 0
                       ? move_out(statement, a->base, is_binary ? b->base : nullptr)
                       : follow(statement, *a, *b);
    if (!result) return {};
    result->sample = sample_for(code, type, *a, is_binary ? &*b : nullptr);
    result->has_index = a->has_index || b->has_index;
    result->has_slot = a->has_slot || b->has_slot;
    return result;
  }

  // Makes as much of a truth value as it can be `wanted`, and says whether that was all of it.
  bool force(tree value, bool wanted) {
    if (const auto found = copies_.find(value); found != copies_.end())
      return force(found->second, wanted);
    if (const Maybe fixed = known(value); fixed && fixed->step == 0) {
      bounds_.require(wanted ? NE_EXPR : EQ_EXPR, fixed->base, build_zero_cst(TREE_TYPE(value)));
      return true;
    }
    gassign* const statement = assignment_of(value);
    if (statement == nullptr || !is_truth(value)) return false;
    const tree_code code = gimple_assign_rhs_code(statement);
    tree a = gimple_assign_rhs1(statement), b = gimple_assign_rhs2(statement);
    bool is_forced = false;
    if (TREE_CODE_CLASS(code) == tcc_comparison) {
      is_forced = force(code, a, b, wanted);
    } else if (code == (wanted ? BIT_AND_EXPR : BIT_IOR_EXPR)) {
      is_forced = force(a, wanted);
      is_forced &= force(b, wanted);
    } else if (code == BIT_AND_EXPR || code == BIT_IOR_EXPR) {
      is_forced =
          (usual(a) == wanted && force(a, wanted)) || (usual(b) == wanted && force(b, wanted));
    } else if (code == BIT_NOT_EXPR) {
      is_forced = force(a, !wanted);
    }
    if (is_forced) note(statement, {{build_int_cst(TREE_TYPE(value), wanted)}});
    return is_forced;
  }

  bool force(tree_code code, tree a, tree b, bool wanted) {
    if (!is_whole(TREE_TYPE(a))) return false;
    if (is_truth(a) && integer_zerop(b) && (code == NE_EXPR || code == EQ_EXPR))
      return force(a, wanted == (code == NE_EXPR));
    const Maybe left = known(a), right = known(b);
    if (!left || !right) return false;
    if (!wanted) code = invert_tree_comparison(code, false);
    if (left->step == 0 && right->step == 0)
      return bounds_.require(code, left->base, right->base), true;
    if (code == NE_EXPR && left->sample != nullptr && right->sample != nullptr)
      code = tree_int_cst_lt(left->sample, right->sample) ? LT_EXPR : GT_EXPR;
    if (code == NE_EXPR || code == EQ_EXPR) return false;
    bounds_.require_order(code, *left, *right, TREE_TYPE(a));
    return has_cut_row_ = true;
  }

  // A test of captures alone has no usual way, and may go the other in every row.
  std::optional<bool> usual(tree_code code, tree a, tree b) const {
    if (!is_whole(TREE_TYPE(a))) return {};
    if (is_truth(a) && integer_zerop(b) && (code == NE_EXPR || code == EQ_EXPR)) {
      const std::optional<bool> truth = usual(a);
      return truth ? std::optional(*truth == (code == NE_EXPR)) : truth;
    }
    const Maybe left = known(a), right = known(b);
    if (!left || !right || left->sample == nullptr || right->sample == nullptr ||
        !(left->has_index || left->has_slot || right->has_index || right->has_slot ||
          (TREE_CODE(left->base) == INTEGER_CST && TREE_CODE(right->base) == INTEGER_CST)))
      return {};
    return integer_onep(fold_build2(code, boolean_type_node, left->sample,
                                    fold_convert(TREE_TYPE(left->sample), right->sample)));
  }

  std::optional<bool> usual(tree value) const {
    if (const Maybe fixed = known(value); fixed && TREE_CODE(fixed->base) == INTEGER_CST)
      return !integer_zerop(fixed->base);
    if (const auto found = copies_.find(value); found != copies_.end()) return usual(found->second);
    gassign* const statement = assignment_of(value);
    if (statement == nullptr) return {};
    const tree_code code = gimple_assign_rhs_code(statement);
    tree a = gimple_assign_rhs1(statement), b = gimple_assign_rhs2(statement);
    if (TREE_CODE_CLASS(code) == tcc_comparison) return usual(code, a, b);
    if (code != BIT_AND_EXPR && code != BIT_IOR_EXPR) return {};
    const std::optional<bool> left = usual(a), right = usual(b);
    const bool neutral = code == BIT_AND_EXPR;
    if (left == !neutral || right == !neutral) return !neutral;
    return left || right ? std::optional(neutral) : std::nullopt;
  }

  void note(gimple* statement, const Known& value) {
    known_[gimple_get_lhs(statement)] = value;
    if (value.step == 0) replacements_.emplace_back(statement, value);
  }

  void visit(gcond* test) {
    edge yes = nullptr, no = nullptr;
    extract_true_false_edges_from_block(gimple_bb(test), &yes, &no);
    const tree_code code = gimple_cond_code(test);
    tree a = gimple_cond_lhs(test), b = gimple_cond_rhs(test);
    const std::optional<bool> wanted = leaves(yes->dest)  ? false
                                       : leaves(no->dest) ? true
                                                          : usual(code, a, b);
    if (!wanted || !force(code, a, b, *wanted)) return;
    *wanted ? gimple_cond_make_true(test) : gimple_cond_make_false(test);
    update_stmt(test);
    dead_.insert(*wanted ? no : yes);
  }

  void visit(basic_block block) {
    edge way = nullptr, only = nullptr;
    edge_iterator next{};
    int ways = 0;  // The way back to the top of a loop is never the only one.
    FOR_EACH_EDGE(way, next, block->preds) {
      if (!dead_.contains(way)) ways += visited_.contains(way->src) ? 1 : 2, only = way;
    }
    if (ways == 0) {
      FOR_EACH_EDGE(way, next, block->succs) dead_.insert(way);
    }
    if (ways == 0 || leaves(block)) return;
    for (auto at = gsi_start_phis(block); ways == 1 && !gsi_end_p(at); gsi_next(&at)) {
      tree result = gimple_phi_result(at.phi()), given = PHI_ARG_DEF_FROM_EDGE(at.phi(), only);
      if (virtual_operand_p(result)) continue;
      copies_[result] = given;
      if (const Maybe value = known(given)) known_[result] = *value;
    }
    for (auto at = gsi_start_bb(block); !gsi_end_p(at); gsi_next(&at)) {
      gimple* const statement = gsi_stmt(at);
      if (auto* const test = dyn_cast<gcond*>(statement)) return visit(test);
      tree result = gimple_get_lhs(statement);
      if (result == nullptr || TREE_CODE(result) != SSA_NAME) continue;
      const Maybe value = is_gimple_assign(statement) ? evaluate(as_a<gassign*>(statement))
                          : callee_of(statement) == "tarn_flat_load" ? load_window(statement)
                                                                     : std::nullopt;
      if (value) note(statement, *value);
    }
  }

  function* const code_;
  gimple *const first_, *const end_, *const index_;
  RowBounds bounds_;
  std::map<tree, Known> known_;
  std::map<tree, tree> copies_;  // Choices that have only one way left.
  std::map<long, long> slots_;   // Their samples, by their places in the state.
  std::set<edge> dead_;
  std::set<basic_block> visited_;
  std::vector<std::pair<gimple*, Linear>> replacements_;
  bool has_cut_row_ = false;
};

gimple* only_call(const std::vector<gimple*>& statements, std::string_view name) {
  const auto is_it = [name](gimple* statement) { return callee_of(statement) == name; };
  if (std::ranges::count_if(statements, is_it) != 1) return nullptr;
  gimple* const call = *std::ranges::find_if(statements, is_it);
  return gimple_call_lhs(call) != nullptr ? call : nullptr;
}

}  // namespace

void cut_out_interior(function* code) {
  const std::vector<gimple*> statements = statements_of(code);
  gimple* const first = only_call(statements, "tarn_flat_first");
  gimple* const end = only_call(statements, "tarn_flat_end");
  gimple* const index = only_call(statements, "tarn_flat_index");
  if (first == nullptr || end == nullptr || index == nullptr) return;
  calculate_dominance_info(CDI_DOMINATORS);
  if (gimple_bb(first) == gimple_bb(end) && gimple_bb(index) != gimple_bb(first) &&
      dominated_by_p(CDI_DOMINATORS, gimple_bb(index), gimple_bb(first)))
    Interior(code, first, end, index).cut();
}

}  // namespace tarn::plugin
