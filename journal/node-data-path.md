# A node's CPU for each operation, and its wake-ups

The goal is twice Vitastor's writes for each core, and 0.4 of its wait for a lone write. At the start Paddock had 1.09 and 1.12.
