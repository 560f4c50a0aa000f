"""Mistakes to plant in the compiler's passes: a file, its text, and what replaces that."""

MISTAKES = {
    "strict test taken as loose": ("row_bounds.cpp", "number(is_strict)", "number(0)"),
    "unsigned taken as signed": ("row_bounds.cpp", "if (TYPE_UNSIGNED(type))", "if (false)"),
    "first index rounded down": ("row_bounds.cpp", "CEIL_DIV_EXPR", "FLOOR_DIV_EXPR"),
    "last index rounded up": ("row_bounds.cpp", "FLOOR_DIV_EXPR", "CEIL_DIV_EXPR"),
    "end one too far": ("row_bounds.cpp", "most, number(1)", "most, number(2)"),
    "huge bases allowed": ("row_bounds.cpp", "number(2 * kLargestBase)", "number(-1)"),
    "negative divisor allowed": ("row_bounds.cpp", "require(GT_EXPR, by, number(0));", ""),
    "negative rest allowed": ("row_bounds.cpp", "require_not_negative(rest, dividend.step);", ""),
    "rest may equal divisor": ("row_bounds.cpp", "by, rest), number(1)", "by, rest), number(0)"),
    "conditions ignored": ("row_bounds.cpp", "failed(to_, from_)", "failed(to_, to_)"),
    "int never wraps": ("interior.cpp", "if (!is_word(type)) bounds_", "if (false) bounds_"),
    "min taken for max": (
        "interior.cpp",
        "MIN_EXPR ? LE_EXPR : GE_EXPR",
        "MIN_EXPR ? GE_EXPR : LE_EXPR",
    ),
    "steps added in a difference": ("interior.cpp", "a.step - b.step", "a.step + b.step"),
    "half a conjunction forced": ("interior.cpp", "is_forced &= force", "is_forced |= force"),
    "any choice has one way": ("interior.cpp", "ways == 1 &&", "ways >= 1 &&"),
    "any mask is a divisor": ("interior.cpp", "!pow2p_hwi(*constant + 1)", "false"),
    "steady divisor not checked": (
        "interior.cpp",
        "bounds_.require(GT_EXPR, b, build_zero_cst(type));",
        "",
    ),
    "globals may be written": ("purity.cpp", "(is_tarns(base) ||", "(is_global_var(base) ||"),
    "any pointer is a place": (
        "purity.cpp",
        "return leads_to_place(pointer, met);",
        "return true;",
    ),
    "thread's variables may be read": ("purity.cpp", "DECL_THREAD_LOCAL_P(variable)", "false"),
    "any function may be called": ("purity.cpp", "return is_mathematics(call);", "return true;"),
    "locals of any size": ("purity.cpp", "local_bytes <= kMostLocalBytes", "true"),
}
