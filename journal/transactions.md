# Transactions across ranges

A transaction holds its legs in every range but one, and a single entry in that last range's log decides it. That range, the home, is the one
with the hottest key, which is therefore never held. Adds that return no total hold a key together, so that the next hottest keys keep up too.
