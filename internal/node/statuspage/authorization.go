package statuspage

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/zamora-pay/zanzibar/internal/api/access"
)

// errUnauthorized is the refusal of a lookup, by this node or by one that it has asked.
var errUnauthorized = errors.New("a lookup needs an operator token")

// tokenKey selects the caller's token in the context of a lookup, which passes it on to the other nodes.
type tokenKey struct{}

// requireOperator guards a lookup. A node without a verifier is public, or holds no chain and only asks other nodes.
func (s *server) requireOperator(lookUp http.HandlerFunc) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		token := string(access.ParseBearerToken([]byte(request.Header.Get("Authorization"))))
		if token == "" {
			token = request.URL.Query().Get(access.TokenParameter)
		}
		if err := s.checkOperatorToken(token); err != nil {
			s.writeLookupError(writer, request, err)
			return
		}
		lookUp(writer, request.WithContext(context.WithValue(request.Context(), tokenKey{}, token)))
	}
}

func (s *server) checkOperatorToken(token string) error {
	if s.Verifier == nil {
		return nil
	}
	if token == "" {
		return errUnauthorized
	}
	grant, err := s.Verifier.Verify(token, time.Now())
	if err == nil {
		err = grant.CheckValidity(time.Now())
	}
	switch {
	case err != nil:
		return fmt.Errorf("%w: %w", errUnauthorized, err)
	case !grant.IsOperator():
		return errUnauthorized
	}
	return nil
}

func (s *server) writeLookupError(writer http.ResponseWriter, request *http.Request, err error) {
	statusCode := http.StatusServiceUnavailable
	if errors.Is(err, errUnauthorized) {
		statusCode = http.StatusUnauthorized
		writer.Header().Set("WWW-Authenticate", access.InvalidTokenChallenge)
	}
	s.writeJSON(writer, request, statusCode, failure{err.Error()})
}

// answerPreflight lets the page of another node send its token. writeJSON decides which origins may.
func (s *server) answerPreflight(writer http.ResponseWriter, request *http.Request) {
	writer.Header().Set("Access-Control-Allow-Headers", "Authorization")
	s.writeJSON(writer, request, http.StatusOK, nil)
}

// forwardToken adds the token of the lookup that request belongs to, if it has one.
func forwardToken(request *http.Request) {
	if token, _ := request.Context().Value(tokenKey{}).(string); token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
}
