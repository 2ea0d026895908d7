"""Compiles a test's own feed handler against the publishing library of the build."""

import subprocess


def compile_handler(source, source_directory, build_directory, output_directory):
    library_directory, program = build_directory / "src/c_api", output_directory / "feed_handler"
    compile_command = ["c++", "-std=c++20", f"-I{source_directory}/include", "-xc++", "-", "-o", program]
    link_options = [f"-L{library_directory}", f"-Wl,-rpath,{library_directory}", "-lfurlong_publisher"]
    subprocess.run([*compile_command, *link_options], input=source, text=True, check=True)
    return program
