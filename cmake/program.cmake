# The options that a user's program is built with. tarn::tarn, `tarn c++` and find_package(tarn) all
# take them from here.
add_library(tarn_program_options INTERFACE)
target_compile_options(tarn_program_options INTERFACE -ffp-contract=off -Werror=format -Wno-psabi)
target_include_directories(tarn_program_options INTERFACE ${PROJECT_SOURCE_DIR}/include/tarn/detail/system)
# An element would reach a variadic function as an address. `tarn c++` lets the warning's other cases pass.
target_compile_options(tarn_program_options INTERFACE -Werror=conditionally-supported)
# A large frame touches each of its pages in turn, so it can't jump the guard below a body's stack.
target_compile_options(tarn_program_options INTERFACE -fstack-clash-protection)
# These hold against -march: see detail/compiler.hpp. Stencils and lanes choose their own targets.
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
  target_compile_options(tarn_program_options INTERFACE -mno-fma -mno-fma4 -mno-avx512f)
endif()
# A loop that reads many rows needs a test of each against the rows that it writes, to be vectorised.
target_compile_options(tarn_program_options INTERFACE --param=vect-max-version-for-alias-checks=100)
# g++ can't inline a helper into a body once it has split the helper's arguments.
target_compile_options(tarn_program_options INTERFACE --param=ipa-sra-max-replacements=0)
# The runtime counts allocations, to know which iterations it may abandon.
foreach(name malloc calloc realloc aligned_alloc posix_memalign)
  target_compile_options(tarn_program_options INTERFACE -fno-builtin-${name})
endforeach()
# These give results through pointers, so detail/unfolded_math.hpp can't keep them from being worked out.
foreach(name sincos sincosf sincosl lgamma_r lgammaf_r lgammal_r)
  target_compile_options(tarn_program_options INTERFACE -fno-builtin-${name})
endforeach()
target_link_options(tarn_program_options INTERFACE LINKER:--wrap=main LINKER:--wrap=exit)
target_link_libraries(tarn_program_options INTERFACE tarn_globals_link)
if(TARN_SANITIZE)
  target_compile_options(tarn_program_options INTERFACE -fsanitize=${TARN_SANITIZE})
  target_link_options(tarn_program_options INTERFACE -fsanitize=${TARN_SANITIZE})
  # A sanitizer's operator new comes before a library's, but not before the executable's.
  set(TARN_PROGRAM_SOURCES ${PROJECT_SOURCE_DIR}/src/process_state/globals/operator_new.cpp)
endif()
tarn_runs_on_fibers(tarn_program_options INTERFACE)

# The compiler's plugin is apart from those, as its path changes with the installation's.
add_library(tarn_plugin_options INTERFACE)
# Tarn's own libraries and their tests include its headers without it. Those with bodies do load it.
add_compile_definitions(TARN_OWN_BUILD)
# It goes with the plugin. Otherwise x * 1 would be arithmetic in one version of a body, and a copy in another.
set(TARN_GCC_PLUGIN_OPTION -fsignaling-nans)
set(TARN_CLANG_VERSION 14)  # The one that has a plugin.

# Generator expressions for the options.
set(TARN_PROGRAM_COMPILE_OPTIONS $<TARGET_PROPERTY:tarn_program_options,INTERFACE_COMPILE_OPTIONS>)
set(TARN_PROGRAM_LINK_OPTIONS $<TARGET_PROPERTY:tarn_program_options,INTERFACE_LINK_OPTIONS>)
