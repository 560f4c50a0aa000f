// A plugin for g++, with which arithmetic gives no NaN but the standard one.
//
// Of two NaNs, an instruction gives whichever the compiler has put first, and that differs between
// the versions of a body. So a computed NaN is replaced wherever its bits could be seen. This comes
// after inlining and vectorising, and so hinders neither. See journal/one-nan.md.
#include "compiler_plugin/gcc/constants.hpp"
#include "compiler_plugin/gcc/element_sizes.hpp"
#include "compiler_plugin/gcc/exposure.hpp"
#include "compiler_plugin/gcc/flat_pass.hpp"
#include "compiler_plugin/gcc/folding.hpp"
#include "compiler_plugin/gcc/sweep_marks.hpp"

// It needs g++'s other headers.
#include <plugin-version.h>

namespace tarn::plugin {
namespace {

template <class... Operands>
tree emit(gimple_seq& code, tree type, Operands... operands) {
  tree result = make_ssa_name(type);
  gimple_seq_add_stmt(&code, gimple_build_assign(result, operands...));
  return result;
}

tree emit_choice(gimple_seq& code, tree condition, tree yes, tree no) {
  tree type = TREE_TYPE(no);
  return emit(code, type, VECTOR_TYPE_P(type) ? VEC_COND_EXPR : COND_EXPR, condition, yes, no);
}

// A comparison of numbers would raise FE_INVALID for a signalling NaN.
tree emit_test_of_bits(gimple_seq& code, tree value) {
  tree type = TREE_TYPE(value);
  tree part = VECTOR_TYPE_P(type) ? TREE_TYPE(type) : type;
  tree word = build_nonstandard_integer_type(tree_to_uhwi(TYPE_SIZE(part)), /*unsignedp=*/1);
  tree words = VECTOR_TYPE_P(type) ? build_vector_type(word, TYPE_VECTOR_SUBPARTS(type)) : word;
  const auto spread = [&](tree one) { return build_uniform_cst(words, one); };
  REAL_VALUE_TYPE infinity;
  real_inf(&infinity);
  const int sign = REAL_MODE_FORMAT(TYPE_MODE(part))->signbit_ro;
  tree bits = emit(code, words, build1(VIEW_CONVERT_EXPR, words, value));
  tree magnitude = emit(code, words, BIT_AND_EXPR, bits, spread(build_low_bits_mask(word, sign)));
  return emit(code, truth_type_for(type), GT_EXPR, magnitude,
              spread(fold_build1(VIEW_CONVERT_EXPR, word, build_real(part, infinity))));
}

tree emit_standard(gimple_seq& code, tree value, bool may_signal = false) {
  tree type = TREE_TYPE(value);
  if (TREE_CODE(type) == COMPLEX_TYPE) {
    tree part = TREE_TYPE(type);
    const auto emit_part = [&](tree_code which) {
      return emit_standard(code, emit(code, part, build1(which, part, value)), may_signal);
    };
    tree real = emit_part(REALPART_EXPR);
    return emit(code, type, COMPLEX_EXPR, real, emit_part(IMAGPART_EXPR));
  }
  tree is_nan = may_signal ? emit_test_of_bits(code, value)
                           : emit(code, truth_type_for(type), UNORDERED_EXPR, value, value);
  return emit_choice(code, is_nan, standard_nan(type), value);
}

void standardise(const Use& use, bool may_signal) {
  // No code can be put on the way of a longjmp or a computed goto.
  if (use.way != nullptr && (use.way->flags & EDGE_ABNORMAL) != 0) return;
  gimple_seq code = nullptr;
  tree standard = emit_standard(code, use.value(), may_signal);
  if (use.way != nullptr) {
    SET_PHI_ARG_DEF(use.statement, static_cast<int>(use.way->dest_idx), standard);
    gsi_insert_seq_on_edge(use.way, code);
    return;
  }
  gimple_stmt_iterator at = gsi_for_stmt(use.statement);
  gsi_insert_seq_before(&at, code, GSI_SAME_STMT);
  *use.place = standard;
  update_stmt(use.statement);
}

void standardise_masked(gimple* arithmetic) {
  tree result = gimple_call_lhs(arithmetic);
  tree raw = make_ssa_name(TREE_TYPE(result));
  gimple_call_set_lhs(arithmetic, raw);
  update_stmt(arithmetic);
  gimple_seq code = nullptr;
  tree standard = emit_choice(code, mask_of(arithmetic), emit_standard(code, raw), raw);
  gimple_seq_add_stmt(&code, gimple_build_assign(result, standard));
  gimple_stmt_iterator at = gsi_for_stmt(arithmetic);
  gsi_insert_seq_after(&at, code, GSI_SAME_STMT);
}

constexpr pass_data kHiding{
    .type = GIMPLE_PASS, .name = "hide_nans", .properties_required = PROP_cfg};

// It runs before any optimisation, so what is constant as written is so in every version.
class HideNans : public gimple_opt_pass {
 public:
  HideNans() : gimple_opt_pass(kHiding, g) {}

  opt_pass* clone() override { return new HideNans; }

  unsigned execute(function* code) override {
    call_complex_operators(code);
    expand_constant_powers(code);
    hide_constant_nans(code);
    return TODO_cleanup_cfg;  // A call that is gone may have had a handler.
  }
};

constexpr pass_data kOneNan{.type = GIMPLE_PASS,
                            .name = "one_nan",
                            .optinfo_flags = OPTGROUP_NONE,
                            .tv_id = TV_NONE,
                            .properties_required = PROP_cfg | PROP_ssa};

// It runs just before vectors are cut to the processor's size, which then happens to its own too.
class OneNan : public gimple_opt_pass {
 public:
  OneNan() : gimple_opt_pass(kOneNan, g) {}

  opt_pass* clone() override { return new OneNan; }
  bool gate(function* code) override { return (code->curr_properties & PROP_gimple_lvec) == 0; }

  unsigned execute(function* code) override {
    calculate_dominance_info(CDI_DOMINATORS);
    const Exposure exposure = exposure_of(code);
    for (const auto& [use, may_signal] : exposure.uses) standardise(use, may_signal);
    for (gimple* arithmetic : exposure.masked) standardise_masked(arithmetic);
    gsi_commit_edge_inserts();
    remove_marks(code, exposure.spares_results);
    free_dominance_info(CDI_DOMINATORS);
    return 0;
  }
};

}  // namespace
}  // namespace tarn::plugin

int plugin_is_GPL_compatible;  // NOLINT(readability-identifier-naming): g++ looks for this name.

int plugin_init(plugin_name_args* plugin_info, plugin_gcc_version* version) {
  if (std::string_view(version->basever) != gcc_version.basever) {
    error("Tarn was built for version %s of this compiler. Build Tarn again", gcc_version.basever);
    return 1;
  }
  const auto add = [&](opt_pass* pass, pass_positioning_ops side, const char* neighbour) {
    register_pass_info placed{pass, neighbour, 0, side};
    register_callback(plugin_info->base_name, PLUGIN_PASS_MANAGER_SETUP, nullptr, &placed);
  };
  register_callback(
      plugin_info->base_name, PLUGIN_ALL_IPA_PASSES_START,
      [](void*, void*) {
        tarn::plugin::heed_rounding_modes();
        tarn::plugin::hide_tables_of_nans();
      },
      nullptr);
  register_callback(
      plugin_info->base_name, PLUGIN_PRE_GENERICIZE,
      [](void* function, void*) {
        tarn::plugin::refuse_sizes_of_elements(static_cast<tree>(function));
      },
      nullptr);
  add(new tarn::plugin::HideNans, PASS_POS_INSERT_AFTER, "cfg");
  add(tarn::plugin::make_flat_pass(), PASS_POS_INSERT_BEFORE, "ifcombine");
  add(new tarn::plugin::OneNan, PASS_POS_INSERT_BEFORE, "veclower2");
  add(new tarn::plugin::OneNan, PASS_POS_INSERT_BEFORE, "veclower");  // Without optimisation.
  return 0;
}
