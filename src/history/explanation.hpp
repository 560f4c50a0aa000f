// A run's record in plain words. Records come from users, so nothing in one is trusted.
#pragma once

#include "history/protocol.hpp"

namespace tarn::history {

struct Explained {
  KeptRun kept;
  Run run;
};

// Without the characters that would control a terminal.
std::string printable(std::string_view text);
// Without the folders of its source files.
std::string short_name(std::string_view what);
std::string local_time(double unix_seconds);
std::string state_of(const KeptRun& run);
const char* words_for(Use use);
const char* words_for(Trouble trouble);
// Its largest parts, in percent.
std::string words_for(const Split& split);

// Each is some lines. `good` is a run to compare it with, or null.
std::string overview_of(const Explained& one, const Explained* good);
std::string table_of_sites(const Run& run, const Run* good);

// One page of HTML that needs no network, and has no script.
std::string page_of(const Explained& one, const Explained* good);

}  // namespace tarn::history
