# The package is laid out in build/lib/python, and installed in lib/python, for PYTHONPATH.
find_package(Python REQUIRED COMPONENTS Interpreter Development.Module)

set(site ${PROJECT_BINARY_DIR}/lib/python)
file(GLOB_RECURSE sources CONFIGURE_DEPENDS native/*.cpp)
Python_add_library(tarn_python MODULE ${sources})
target_link_libraries(tarn_python PRIVATE tarn_conventions tarn_node PkgConfig::xxhash)
target_include_directories(tarn_python PRIVATE .)
# In a wheel, the installation is inside the package, and not around it.
set_target_properties(tarn_python PROPERTIES
  OUTPUT_NAME _native.abi3 LIBRARY_OUTPUT_DIRECTORY ${site}/tarn CXX_VISIBILITY_PRESET hidden
  INSTALL_RPATH "$ORIGIN/prefix/lib;$ORIGIN/../..")
# An older build's module would be found first.
file(GLOB older ${site}/tarn/_native.cpython-*)
if(older)
  file(REMOVE ${older})
endif()
add_dependencies(product tarn_python)

file(GLOB_RECURSE scripts CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} tarn/*.py tarn/*.pyi)
foreach(script ${scripts} tarn/py.typed)
  get_filename_component(folder ${script} DIRECTORY)
  file(MAKE_DIRECTORY ${site}/${folder})
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/${script} ${site}/${script} SYMBOLIC)
  install(FILES ${script} DESTINATION lib/python/${folder})
endforeach()
install(TARGETS tarn_python LIBRARY DESTINATION lib/python/tarn)

# xarray finds its engines through these.
set(metadata ${site}/tarn_cluster-${PROJECT_VERSION}.dist-info)
configure_file(METADATA.in ${metadata}/METADATA)
configure_file(entry_points.txt ${metadata}/entry_points.txt COPYONLY)
install(DIRECTORY ${metadata} DESTINATION lib/python)
