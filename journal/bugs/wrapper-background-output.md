# A wrapper's background command shifted the rank's stream

Finding: `wrapper_background_output_repeats_lines`. A developer, a model, found it.

**Symptom.** Under `monitor & ./solver`, a restart repeated lines.

**Cause.** The node numbered all bytes of one pipe, and a replay repeats only the program's.

**Fix.** A wrapped program changes to pipes of its own when it initializes or is restored. While they have a writer, the wrapper's
bytes are forwarded without offsets. Its lines before and after the program stay in the stream, and so keep their order.

**Cost.** Four more descriptors per worker in the node, and about seven system calls per piece of output.

**Test.** The finding's script.
