;; Keeps 400 MB alive through several collections, of which one is on another thread.
(defvar *rows* (loop for row below 500 collect (make-array 100000 :initial-element row)))
(sb-thread:join-thread (sb-thread:make-thread (lambda () (gc :full t))))
(format t "~d~%" (loop for row in *rows* sum (reduce #'+ row)))
