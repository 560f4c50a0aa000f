#include "store/storage/checksum.hpp"

#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // The same function, at this processor's vector width.
#else
#include <xxhash.h>
#endif

namespace tarn::storage {

std::uint64_t checksum_of(Bytes bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace tarn::storage
