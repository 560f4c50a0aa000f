// g++'s own headers. They work only in this order, and after the standard library's.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

// clang-format off
#include <gcc-plugin.h>
#include <tree.h>
#include <tree-pass.h>
#include <context.h>
#include <backend.h>
#include <gimple.h>
#include <ssa.h>
#include <alias.h>
#include <builtins.h>
#include <cgraph.h>
#include <diagnostic-core.h>
#include <fold-const.h>
#include <gimple-iterator.h>
#include <internal-fn.h>
#include <tree-cfg.h>
#include <cfganal.h>
#include <cfgloop.h>
#include <gimple-fold.h>
#include <gimple-pretty-print.h>
#include <gimplify.h>
#include <tree-dfa.h>
#include <tree-eh.h>
#include <tree-into-ssa.h>
// clang-format on
