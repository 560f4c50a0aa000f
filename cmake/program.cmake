# The options that a user's program is built with. tarn::tarn, `tarn c++` and find_package(tarn) all
# take them from here.
add_library(tarn_program_options INTERFACE)
target_compile_options(tarn_program_options INTERFACE -ffp-contract=off -Werror=format -Wno-psabi)
# g++ can't inline a helper into a body once it has split the helper's arguments.
target_compile_options(tarn_program_options INTERFACE --param=ipa-sra-max-replacements=0)
target_link_options(tarn_program_options INTERFACE LINKER:--wrap=main LINKER:--wrap=exit)
target_link_libraries(tarn_program_options INTERFACE tarn_globals_link)
if(TARN_SANITIZE)
  target_compile_options(tarn_program_options INTERFACE -fsanitize=${TARN_SANITIZE})
  target_link_options(tarn_program_options INTERFACE -fsanitize=${TARN_SANITIZE})
  # A sanitizer's operator new comes before a library's, but not before the executable's.
  set(TARN_PROGRAM_SOURCES ${PROJECT_SOURCE_DIR}/src/worker/globals/operator_new.cpp)
endif()
tarn_runs_on_fibers(tarn_program_options INTERFACE)

# Generator expressions for them.
set(TARN_PROGRAM_COMPILE_OPTIONS $<TARGET_PROPERTY:tarn_program_options,INTERFACE_COMPILE_OPTIONS>)
set(TARN_PROGRAM_LINK_OPTIONS $<TARGET_PROPERTY:tarn_program_options,INTERFACE_LINK_OPTIONS>)
