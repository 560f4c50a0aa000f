#pragma once
#include <cstdlib>
#include <cstring>
inline bool tries(char c) { static const char* v = std::getenv("TARN_TRY"); return v && std::strchr(v, c); }
