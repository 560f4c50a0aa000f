// The commands of `tarn` that work on arrays.
#pragma once

#include <CLI/CLI.hpp>

namespace tarn::files {

// Each declares its options on `command`, and sets its callback, which throws if it fails.
void define_import(CLI::App& command);
void define_export(CLI::App& command);
void define_set(CLI::App& command);
void define_stats(CLI::App& command);
void define_ls(CLI::App& command);
void define_rm(CLI::App& command);
void define_cp(CLI::App& command);
void define_tag(CLI::App& command);
void define_undelete(CLI::App& command);

}  // namespace tarn::files
