// What `tarn c++` precompiles. No program names it, so g++ never looks for that form twice.
#include "tarn/tarn.hpp"
