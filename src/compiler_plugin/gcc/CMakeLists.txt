# A plugin fits only the version of g++ that it was built for.
if(NOT CMAKE_CXX_COMPILER_ID STREQUAL GNU)
  return()
endif()
execute_process(COMMAND ${CMAKE_CXX_COMPILER} -print-file-name=plugin
                OUTPUT_VARIABLE gcc_folder OUTPUT_STRIP_TRAILING_WHITESPACE)
if(NOT EXISTS ${gcc_folder}/include/gcc-plugin.h)
  message(FATAL_ERROR "g++'s headers for plugins are missing. Debian 12 has them in gcc-12-plugin-dev")
endif()

file(GLOB sources CONFIGURE_DEPENDS *.cpp)
add_library(tarn_gcc_plugin MODULE ${sources})
target_include_directories(tarn_gcc_plugin PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_include_directories(tarn_gcc_plugin SYSTEM PRIVATE ${gcc_folder}/include)
target_compile_options(tarn_gcc_plugin PRIVATE -fno-rtti -fno-sanitize=all)
target_link_options(tarn_gcc_plugin PRIVATE -fno-sanitize=all)
# Ninja would wait for a library only before it links.
add_custom_target(tarn_plugin DEPENDS tarn_gcc_plugin)
add_dependencies(tarn_plugin_options tarn_plugin)
target_compile_options(tarn_plugin_options INTERFACE
                       -fplugin=$<TARGET_FILE:tarn_gcc_plugin> ${TARN_GCC_PLUGIN_OPTION}
                       -DTARN_HAS_PLUGIN)
