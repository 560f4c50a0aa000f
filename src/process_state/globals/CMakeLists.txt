tarn_part(globals tarn_base ${CMAKE_DL_LIBS})
# Nothing in the library refers to the wrappers, so a plain link would leave them out.
target_link_options(tarn_globals INTERFACE LINKER:--undefined=__wrap_malloc)
# Its loops cross the gaps that sanitizers put between globals, so they mustn't become memcpy.
set_source_files_properties(snapshot.cpp PROPERTIES COMPILE_OPTIONS "-O3;-fno-builtin")

# What a program that links libtarn.so needs. The wrappers are in hooks.cpp.
add_library(tarn_globals_link INTERFACE)
target_link_options(tarn_globals_link INTERFACE -pie)
foreach(name malloc calloc realloc aligned_alloc posix_memalign free __cxa_guard_acquire
             __cxa_guard_release)
  target_link_options(tarn_globals_link INTERFACE LINKER:--wrap=${name})
endforeach()
if(TARN_SANITIZE)
  target_sources(tarn_globals_link INTERFACE $<${TARN_IN_EXECUTABLES}:${TARN_PROGRAM_SOURCES}>)
endif()
# Some functions ask who called them, so calls from other files must not be inlined.
set_target_properties(tarn_globals PROPERTIES UNITY_BUILD OFF)
